//! Wiped, corrupted and rolled-back disks.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use saltmarsh_consensus::Body;
use saltmarsh_storage::{FileSystem, MemoryFileSystem};

use super::Run;
use super::faults::Fault;
use crate::trace::trace;
use crate::{Envelope, FilterAction, NodeIndex};

const MAX_BACKUP_GAP: Duration = Duration::from_secs(3);

/// The length of each phase of a compound fault: enough for a view to time out.
const PHASE_DURATION: Duration = Duration::from_millis(1500);

/// Each node's earlier disks, oldest first.
pub(super) type Backups = BTreeMap<NodeIndex, Vec<MemoryFileSystem>>;

impl Run {
    /// Copies every disk now and at random later times, if the plan has rollbacks.
    pub(super) fn back_up_disks(&mut self) {
        if self.plan.faults.contains(&Fault::Rollback) {
            for node in self.cluster.list_nodes() {
                self.backups
                    .entry(node)
                    .or_default()
                    .push(self.cluster.copy_disk(node));
            }
            let delay = self.draw_delay(MAX_BACKUP_GAP);
            self.schedule_action(delay, Self::back_up_disks);
        }
    }

    /// Returns whether the plan permits the loss.
    pub(super) fn inject_disk_loss(&mut self, fault: Fault, node: NodeIndex) -> bool {
        let is_impaired =
            |&other: &NodeIndex| other == node || !self.cluster.checker.is_intact(other);
        let impaired_count =
            self.cluster.list_nodes().filter(is_impaired).count() - self.plan.twin_nodes.len();
        if impaired_count > self.fault_budget && !self.plan.has_unlimited_disk_loss {
            return false;
        }
        match (fault, self.backups.get(&node)) {
            (Fault::Wipe, _) => self.cluster.wipe_disk(node),
            (Fault::Corruption, _) => self.corrupt_disk(node),
            (_, Some(backups)) => {
                let index = self
                    .random
                    .random_range(0..2 * backups.len())
                    .min(backups.len() - 1);
                self.cluster.roll_back_disk(node, &backups[index]);
            }
            (_, None) => return false,
        }
        true
    }

    /// After one phase, wipes and restarts `node`, and drops the messages that match `is_dropped` for another.
    fn schedule_wipe(&mut self, node: NodeIndex, is_dropped: impl Fn(&Envelope) -> bool + 'static) {
        self.schedule_action(PHASE_DURATION, move |run| {
            if run.inject_disk_loss(Fault::Wipe, node) {
                run.schedule_start(node, Duration::ZERO);
                run.drop_messages_for_phase(is_dropped);
            }
        });
    }

    fn drop_messages_for_phase(&mut self, is_dropped: impl Fn(&Envelope) -> bool + 'static) {
        self.add_temporary_filter(PHASE_DURATION, move |_, envelope| {
            if is_dropped(envelope) {
                FilterAction::Drop
            } else {
                FilterAction::Deliver
            }
        });
    }

    /// Reaches the state that needs the full abstention of R4.
    pub(super) fn inject_wipe_while_ahead(&mut self, node: NodeIndex) {
        let has_signatures = |envelope: &Envelope| {
            matches!(
                envelope.payload.get_body(),
                Some(Body::Vote(_) | Body::Signatures(_))
            )
        };
        self.drop_messages_for_phase(move |envelope| {
            envelope.recipient != node && has_signatures(envelope)
        });
        self.schedule_wipe(node, |envelope| envelope.payload.get_vote().is_some());
    }

    /// Reaches the state that needs all q answers of R4.
    pub(super) fn inject_wipe_among_lagging_peers(&mut self, node: NodeIndex) {
        let peers = self
            .cluster
            .list_nodes()
            .filter(|&peer| peer != node && !self.cluster.checker.is_byzantine(peer));
        let lagging_peers = peers
            .clone()
            .choose_multiple(&mut self.random, self.fault_budget);
        let current_peers: Vec<_> = peers.filter(|peer| !lagging_peers.contains(peer)).collect();
        let build_predicate = |nodes: Vec<NodeIndex>| {
            move |envelope: &Envelope| {
                nodes.contains(&envelope.sender) != nodes.contains(&envelope.recipient)
            }
        };
        self.drop_messages_for_phase(build_predicate(lagging_peers));
        let is_crossing = build_predicate(current_peers);
        let scripted_nodes = self.plan.scripted_nodes.clone();
        self.schedule_wipe(node, move |envelope| {
            // Byzantine peers answer the query, and reveal no certificate.
            let is_answer = matches!(
                envelope.payload.get_body(),
                Some(Body::Status | Body::RecoveryResponse { .. })
            );
            is_crossing(envelope) || (scripted_nodes.contains(&envelope.sender) && !is_answer)
        });
    }

    /// Inverts bits while `node` may be running, or stops it and truncates or removes files.
    fn corrupt_disk(&mut self, node: NodeIndex) {
        if self.random.random_ratio(3, 4) {
            self.cluster.kill_node(node);
        }
        for _ in 0..self.random.random_range(1..=4) {
            let (random, is_running) = (&mut self.random, self.cluster.is_running(node));
            let mut description = String::new();
            self.cluster.damage_disk(node, |disk| {
                description =
                    damage_file(random, disk, is_running).expect("the disk has no injected fault");
            });
            trace!(
                self.cluster,
                "node {node} has its disk damaged: {description}"
            );
        }
    }
}

/// Damages a random file or directory, and returns a description of that.
fn damage_file(
    random: &mut impl Rng,
    disk: &MemoryFileSystem,
    is_running: bool,
) -> saltmarsh_storage::Result<String> {
    let files = disk.list_files();
    let Some((path, size_bytes)) = files.choose(random) else {
        return Ok("it is empty".to_owned());
    };
    let offset = random.random_range(0..(*size_bytes).max(1));
    let directory = path.rsplit_once('/').map_or("", |parts| parts.0);
    let removed_prefix = match random.random_range(0..8) {
        0 if !is_running => directory,
        1 if !is_running => path,
        2 if !is_running => {
            disk.replace_file(
                path,
                &disk.read_file(path)?.unwrap_or_default()[..offset as usize],
            )?;
            return Ok(format!("{path} is truncated to {offset} bytes"));
        }
        _ => {
            disk.corrupt_byte(path, offset, random.random_range(1..=u8::MAX));
            return Ok(format!("{path} is corrupt at offset {offset}"));
        }
    };
    for (path, _) in files
        .iter()
        .filter(|file| file.0.starts_with(removed_prefix))
    {
        disk.remove_file(path)?;
    }
    disk.sync_directory(directory)?;
    Ok(format!("{removed_prefix} is removed"))
}
