//! Wiped, corrupted and rolled-back disks.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use saltmarsh_consensus::{Body, Status};
use saltmarsh_storage::{FileSystem, MemoryFileSystem};

use super::Run;
use super::faults::Fault;
use crate::trace::trace;
use crate::{Envelope, FilterAction, NodeIndex, Payload};

const MAX_BACKUP_GAP: Duration = Duration::from_secs(3);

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

    /// Whether the plan permits `node` to lose data.
    fn permits_disk_loss(&self, node: NodeIndex) -> bool {
        self.plan.has_unlimited_disk_loss
            || self.count_impaired_validators(Some(node)) <= self.fault_budget
    }

    /// Returns the number of validators that are not intact or run on `other_node`.
    pub(super) fn count_impaired_validators(&self, other_node: Option<NodeIndex>) -> usize {
        let is_impaired =
            |&node: &NodeIndex| Some(node) == other_node || !self.cluster.checker.is_intact(node);
        self.cluster.list_nodes().filter(is_impaired).count() - self.plan.twin_nodes.len()
    }

    /// Returns whether the plan permits the loss.
    pub(super) fn inject_disk_loss(&mut self, fault: Fault, node: NodeIndex) -> bool {
        if !self.permits_disk_loss(node) {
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

    /// Drops the messages that match `is_dropped` for `duration`. Then wipes and restarts `node`,
    /// if the plan permits that, and applies `filter` for `duration`.
    fn inject_staged_wipe(
        &mut self,
        node: NodeIndex,
        duration: Duration,
        is_dropped: impl Fn(&Envelope) -> bool + 'static,
        filter: impl Fn(&Envelope) -> FilterAction + 'static,
    ) {
        self.add_temporary_filter(duration, move |_, envelope| {
            if is_dropped(envelope) {
                FilterAction::Drop
            } else {
                FilterAction::Deliver
            }
        });
        self.schedule_action(duration, move |run| {
            if !run.inject_disk_loss(Fault::Wipe, node) {
                return;
            }
            run.schedule_start(node, Duration::ZERO);
            run.add_temporary_filter(duration, move |_, envelope| filter(envelope));
        });
    }

    /// Reaches the state that needs the full abstention of R4.
    pub(super) fn inject_wipe_while_ahead(&mut self, node: NodeIndex) {
        self.inject_staged_wipe(
            node,
            Duration::from_millis(1500),
            move |envelope| {
                envelope.recipient != node
                    && matches!(
                        envelope.payload.get_body(),
                        Some(Body::Vote(_) | Body::Signatures(_))
                    )
            },
            |envelope| match envelope.payload.get_vote() {
                Some(_) => FilterAction::Drop,
                None => FilterAction::Deliver,
            },
        );
    }

    /// Reaches the state that needs all q answers of R4.
    pub(super) fn inject_wipe_among_lagging_peers(&mut self, node: NodeIndex) {
        let peers = self.cluster.list_nodes().filter(|&peer| peer != node);
        let (byzantine_peers, mut current_peers): (Vec<_>, Vec<_>) =
            peers.partition(|&peer| self.cluster.checker.is_byzantine(peer));
        current_peers.shuffle(&mut self.random);
        let lagging_peers =
            current_peers.split_off(current_peers.len().saturating_sub(self.fault_budget));
        let is_crossing = |nodes: &[NodeIndex], envelope: &Envelope| {
            nodes.contains(&envelope.sender) != nodes.contains(&envelope.recipient)
        };
        self.inject_staged_wipe(
            node,
            Duration::from_secs(3),
            move |envelope| is_crossing(&lagging_peers, envelope),
            move |envelope| {
                if is_crossing(&current_peers, envelope) {
                    FilterAction::Drop
                } else if byzantine_peers.contains(&envelope.sender) {
                    hide_progress(envelope)
                } else {
                    FilterAction::Deliver
                }
            },
        );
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

/// Passes only advertisements and recovery answers, and makes them claim the first view.
fn hide_progress(envelope: &Envelope) -> FilterAction {
    match envelope.payload.message.clone() {
        Some(mut message)
            if matches!(message.body, Body::RecoveryResponse { .. } | Body::Status) =>
        {
            message.status = Status {
                epoch: message.status.epoch,
                can_lead: true,
                ..Status::default()
            };
            FilterAction::Replace(Payload::from_message(message))
        }
        _ => FilterAction::Drop,
    }
}
