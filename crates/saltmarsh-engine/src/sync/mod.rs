//! The component of the sync thread: catch-up, snapshot download, backfill, and serving them.
//! `docs/developers/catch-up.md` describes the protocol.
//!
//! Nothing is stored or imported before it is authenticated, and nothing unsolicited is retained.

mod archive_read;
mod backfill;
mod block_window;
mod budget;
mod catch_up;
mod config;
mod conflicts;
mod disputed_restarts;
mod download_rate;
mod following;
mod fork_probe;
mod import;
mod message;
mod receive;
mod requester;
mod restart_exchange;
mod server;
mod snapshot_download;
mod verify;

use std::collections::BTreeMap;
use std::mem;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltmarsh_storage::{Lookup, MissingRanges, StorageError};
use saltmarsh_types::{Epoch, Finalization, Header, Height, ValidatorId, ValidatorSet};

pub use self::archive_read::ArchiveRead;
use self::backfill::Backfill;
use self::catch_up::CatchUp;
pub use self::config::{ServerLimits, SyncConfig};
use self::conflicts::Conflicts;
use self::following::Subscription;
pub use self::following::{FollowerMessage, FollowerServer, MAX_FORWARDED_BATCHES};
use self::fork_probe::ForkProbe;
pub use self::import::{ChainWriter, Import, MAX_PENDING_IMPORTS};
pub use self::message::{MAX_RANGE_BLOCKS, RangeRequest, Request, Response, SyncMessage};
use self::requester::Requester;
use self::restart_exchange::RestartExchange;
use self::server::Server;
use crate::{ArchiverConfig, EngineConfig, EngineError, Now, Services};

/// The caller sends no response to a peer that has left more than this unread.
pub const MAX_UNREAD_BYTES: usize = 64 << 10;
/// A transfer's typical share of a payload, batch signatures included.
const ESTIMATED_TRANSFER_BYTES: u64 = 48;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SyncPhase {
    #[default]
    Idle,
    Snapshot,
    Blocks,
    /// The tip is current, but history below it is missing or damaged.
    Backfill,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SyncProgress {
    pub phase: SyncPhase,
    /// The height of the verified finalization that catch-up has yet to reach.
    pub target_height: Option<Height>,
    /// The stored chunks, out of `chunk_count`, of the snapshot that is being downloaded.
    pub stored_chunk_count: usize,
    pub chunk_count: usize,
    /// Blocks at or below the tip whose header or payload awaits backfill.
    pub missing_block_count: u64,
    /// Size of the verified responses since startup.
    pub downloaded_bytes: u64,
    pub served_bytes: u64,
    pub suspension_count: u64,
    /// Whether a peer states a restart that the removed validators may confirm.
    pub has_disputed_restart: bool,
    /// The source from which a follower gets new blocks.
    pub subscribed_source: Option<ValidatorId>,
}

/// What the caller must do after a step.
#[derive(Default)]
pub struct SyncOutput {
    pub messages: Vec<(ValidatorId, SyncMessage)>,
    pub follower_messages: Vec<(ValidatorId, FollowerMessage)>,
    /// Pass each, in order, to [`ChainWriter::apply_import`].
    pub imports: Vec<Import>,
    /// In order, the bytes that the lane must read of each peer beyond its rate. 0 withdraws the peer's grant.
    pub read_grants: Vec<(ValidatorId, usize)>,
    /// Peers whose connections must be refused, with the duration.
    pub suspensions: Vec<(ValidatorId, Duration)>,
    /// A newly authenticated validator set, which may be ahead of the ledger's.
    pub validator_set: Option<ValidatorSet>,
    /// The monotonic time of the next step that no input causes.
    pub deadline: Duration,
}

/// One step's reading of the state that other threads change, and its output.
struct Step<'a> {
    services: &'a Services,
    now: Duration,
    unix_ms: u64,
    /// Read first: if it is 0, the other fields reflect every import.
    pending_import_count: usize,
    tip: Header,
    tip_changed_at: Duration,
    is_tip_certified: bool,
    missing: MissingRanges,
    ledger_height: Height,
    /// The validator set of the ledger's next block.
    validators: ValidatorSet,
    /// The latest authenticated validator set.
    latest_validators: ValidatorSet,
    /// The finalized height that each connected peer claims.
    claims: BTreeMap<ValidatorId, Height>,
    /// The highest height and epoch that more than f peers, hence an honest one, claim.
    credible_height: Height,
    credible_epoch: Epoch,
    max_claimed_epoch: Epoch,
    /// More peers than this must say that they have pruned a block.
    max_faulty: usize,
    output: SyncOutput,
}

impl<'a> Step<'a> {
    /// Returns a step without peers.
    fn read_state(
        config: &SyncConfig,
        services: &'a Services,
        now: Now,
        pending_import_count: usize,
    ) -> Self {
        // The consensus thread writes in the order of these reads, so a concurrent finalization
        // never looks like a missing finalization or a gap.
        let tip = services.block_store.get_tip();
        let finalization = services.block_store.get_latest_finalization();
        let missing = services.block_store.list_missing_ranges();
        let state = services.ledger.get_state();
        Self {
            services,
            now: now.monotonic,
            unix_ms: now.unix_ms,
            pending_import_count,
            tip_changed_at: now.monotonic,
            is_tip_certified: finalization.map_or(Height(0), |latest| latest.header.height)
                >= tip.height,
            tip,
            missing,
            ledger_height: state.height(),
            validators: state.validator_set().clone(),
            latest_validators: state.validator_set().clone(),
            claims: BTreeMap::new(),
            credible_height: Height(0),
            credible_epoch: Epoch(0),
            max_claimed_epoch: Epoch(0),
            max_faulty: state.validator_set().max_faulty(),
            output: SyncOutput {
                deadline: now.monotonic + config.poll_interval,
                ..SyncOutput::default()
            },
        }
    }

    fn schedule_step(&mut self, time: Duration) {
        self.output.deadline = self.output.deadline.min(time);
    }

    /// Returns the lowest height at which a finalization would be of use.
    fn get_uncertified_height(&self) -> Height {
        Height(self.tip.height.0 + u64::from(self.is_tip_certified))
    }

    /// Whether the ledger needs a pruned payload, as after the loss of its snapshots.
    fn is_replay_pruned(&self) -> Result<bool, StorageError> {
        Ok(self.pending_import_count == 0
            && self.ledger_height < self.tip.height
            && matches!(
                self.services
                    .block_store
                    .get_block(self.ledger_height.next())?,
                Lookup::Pruned
            ))
    }

    /// Returns the first missing blocks that the ledger needs to reach the tip.
    fn find_replay_gap(&self) -> Option<RangeInclusive<Height>> {
        let gap = self
            .missing
            .heights
            .iter()
            .find(|gap| *gap.end() > self.ledger_height)?;
        (self.pending_import_count == 0)
            .then(|| self.ledger_height.next().max(*gap.start())..=*gap.end())
    }
}

/// Pass any number of inputs, then call [`step`](Self::step); call it also at the deadline that it
/// returns. After an error the validator must stop.
pub struct Synchronizer {
    config: SyncConfig,
    services: Arc<Services>,
    requester: Requester,
    catch_up: CatchUp,
    backfill: Backfill,
    fork_probe: ForkProbe,
    conflicts: Conflicts,
    restart_exchange: RestartExchange,
    server: Server,
    /// Present exactly in a follower.
    subscription: Option<Subscription>,
    tip_height: Height,
    tip_changed_at: Duration,
    suspensions: BTreeMap<ValidatorId, Duration>,
    progress: SyncProgress,
}

impl Synchronizer {
    /// `seed` must be random, so that request IDs do not repeat across restarts.
    pub fn new(engine_config: &EngineConfig, services: Arc<Services>, seed: u64, now: Now) -> Self {
        Self::from_configs(
            engine_config.sync,
            engine_config.archiver,
            services,
            seed,
            now,
        )
    }

    /// `services` belongs to a follower if it has no validator.
    pub(crate) fn from_configs(
        config: SyncConfig,
        archiver_config: ArchiverConfig,
        services: Arc<Services>,
        seed: u64,
        now: Now,
    ) -> Self {
        let tip_height = services.block_store.get_tip().height;
        let mut backfill = Backfill::new(config, archiver_config);
        backfill.rescan_checkpoints(&services, tip_height);
        Self {
            config,
            requester: Requester::new(config, seed),
            catch_up: CatchUp::new(config, services.ledger.get_state().validator_set().clone()),
            backfill,
            fork_probe: ForkProbe::default(),
            conflicts: Conflicts::default(),
            restart_exchange: RestartExchange::new(config, seed),
            server: Server::new(config),
            subscription: services.own_id.is_none().then(Subscription::default),
            tip_height,
            tip_changed_at: now.monotonic,
            suspensions: BTreeMap::new(),
            progress: SyncProgress::default(),
            services,
        }
    }

    /// Reports that `message` to `peer` was dropped. A dropped response, such as the refusal of a
    /// retransmission during a slow upload, does not affect this validator's request to `peer`.
    pub fn handle_unsent_message(&mut self, now: Now, peer: ValidatorId, message: &SyncMessage) {
        if let SyncMessage::Request { id, .. } = *message {
            (self.restart_exchange).handle_unsent_request(now.monotonic, peer, id);
            self.handle_disconnected(now, peer);
        }
    }

    /// Lists the peers whose connection has a key that is no longer valid, each with the first epoch
    /// without that key. They are served nothing of that epoch or a later one.
    pub fn set_retired_peers(&mut self, peers: BTreeMap<ValidatorId, Epoch>) {
        self.server.retired_peers = peers;
    }

    /// Lists the connected peers of other incarnations. They are asked for their restart records.
    pub fn set_foreign_peers(&mut self, peers: impl IntoIterator<Item = ValidatorId>) {
        self.restart_exchange.set_peers(peers);
        let has_peers = self.restart_exchange.has_unresolved_peers();
        (self.services.has_unresolved_peers).store(has_peers, Ordering::Release);
    }

    /// Reports the number of a follower's configured sources.
    pub fn set_source_count(&mut self, source_count: usize) {
        self.conflicts.source_count = source_count;
    }

    /// Reports the rate that the link has to spare beyond `upload_bytes_per_second`.
    pub fn set_spare_upload_rate(&mut self, bytes_per_second: u64) {
        self.server.budget.spare_bytes_per_second = bytes_per_second;
    }

    /// Returns the rate beyond `upload_bytes_per_second` that the link has to spare without a measurement.
    pub fn get_min_spare_upload_rate(&self) -> u64 {
        self.server.budget.min_spare_bytes_per_second()
    }

    /// While `is_low` holds, backfill downloads only the payloads that the ledger needs.
    pub fn set_low_disk_space(&mut self, is_low: bool) {
        if !mem::replace(&mut self.backfill.is_disk_space_low, is_low) && is_low {
            tracing::warn!("backfill pauses until the disk has more free space");
        }
    }

    /// While `is_full` holds, only a short catch-up proceeds, so that pruning keeps the space that it needs.
    pub fn set_full_disk(&mut self, is_full: bool) {
        if !mem::replace(&mut self.catch_up.is_disk_full, is_full) && is_full {
            tracing::warn!("catch-up pauses until the disk has more free space");
        }
    }

    pub fn step(&mut self, now: Now) -> Result<SyncOutput, EngineError> {
        for (peer, cause) in self
            .conflicts
            .take_expired_conflicts(&self.config, now.monotonic)
        {
            self.suspend_peer(now, peer, &cause);
        }
        let services = self.services.clone();
        let mut step = self.begin_step(now, &services);
        self.restart_exchange.step(&mut step)?;
        self.progress.has_disputed_restart = self.restart_exchange.has_disputed_restart();
        if services.has_fork_evidence() {
            self.conflicts.check_fork(&self.config, &step)?;
            return Ok(step.output);
        }
        if !self.catch_up.is_disk_full {
            self.import_received_blocks(now, &mut step)?;
        }
        self.requester.expire_requests(&step);
        (self.requester.download_rate).update_range_bytes(step.now, step.claims.len());
        self.requester.retransmit_requests(&mut step);
        self.conflicts
            .request_proofs(&self.config, &mut step, &mut self.requester);
        self.catch_up.step(&mut step, &mut self.requester)?;
        if self.catch_up.target().is_none() {
            self.fork_probe
                .step(&self.config, &mut step, &mut self.requester)?;
        }
        if !step.is_tip_certified {
            self.backfill.rescan_checkpoints(&services, step.tip.height);
        }
        self.backfill
            .step(&mut step, &mut self.requester, self.catch_up.is_active())?;
        match &mut self.subscription {
            Some(subscription) => {
                subscription.update_stream(&mut step, self.catch_up.is_active());
                self.progress.subscribed_source = subscription.source();
            }
            None => self.progress.served_bytes += self.server.step(&mut step)? as u64,
        }
        step.output.suspensions = mem::take(&mut self.suspensions).into_iter().collect();

        self.progress.phase = if step.missing.is_empty() {
            SyncPhase::Idle
        } else {
            SyncPhase::Backfill
        };
        self.progress.missing_block_count = self.backfill.count_missing_blocks(&step);
        self.catch_up.report_progress(&mut self.progress);
        step.output
            .read_grants
            .extend(self.requester.take_read_grants());
        Ok(step.output)
    }

    /// Returns the progress as of the last step.
    pub fn get_progress(&self) -> SyncProgress {
        self.progress
    }

    fn begin_step<'a>(&mut self, now: Now, services: &'a Services) -> Step<'a> {
        let pending_import_count = self.catch_up.permits.get_pending_count();
        let mut step = Step::read_state(&self.config, services, now, pending_import_count);
        if mem::replace(&mut self.tip_height, step.tip.height) != step.tip.height {
            self.tip_changed_at = now.monotonic;
        }
        step.tip_changed_at = self.tip_changed_at;
        if self.catch_up.validators().epoch() > step.validators.epoch() {
            step.latest_validators = self.catch_up.validators().clone();
        }
        let positions = services.get_peer_positions();
        let list_heights =
            || (positions.iter()).map(|(&peer, position)| (peer, position.finalized_height));
        let list_epochs = || {
            positions
                .iter()
                .map(|(&peer, position)| (peer, position.epoch))
        };
        step.claims = list_heights().collect();
        step.max_claimed_epoch = list_epochs().map(|claim| claim.1).max().unwrap_or_default();
        if self.subscription.is_some() {
            // Any number of sources may be faulty. Two claims only start a parallel download.
            step.credible_height = find_credible_claim(step.claims.values().copied(), 1);
            step.max_faulty = positions.len().saturating_sub(1);
        } else {
            step.credible_height =
                find_credible_member_claim(list_heights(), &step.latest_validators);
            step.credible_epoch =
                find_credible_member_claim(list_epochs(), &step.latest_validators);
        }
        step
    }
}

/// Returns the highest value that more than `max_faulty` of `claims` reach, or the default.
fn find_credible_claim<T: Ord + Default>(claims: impl Iterator<Item = T>, max_faulty: usize) -> T {
    let mut claims: Vec<_> = claims.collect();
    claims.sort_unstable();
    claims.into_iter().nth_back(max_faulty).unwrap_or_default()
}

/// Like [`find_credible_claim`], without the peers that were removed before the epoch of `validators`:
/// any number of those may be faulty. Members of later epochs count, because they may be the only peers.
fn find_credible_member_claim<T: Ord + Default>(
    claims: impl Iterator<Item = (ValidatorId, T)>,
    validators: &ValidatorSet,
) -> T {
    let claims = claims.filter(|&(peer, _)| {
        peer >= validators.fields().next_validator_id || validators.find_member(peer).is_some()
    });
    find_credible_claim(claims.map(|(_, claim)| claim), validators.max_faulty())
}

/// Estimates the size of the payloads after `earlier`, up to and including that of `later`.
pub(crate) fn estimate_payload_bytes(earlier: &Header, later: &Header) -> u64 {
    later
        .total_transfer_count
        .saturating_sub(earlier.total_transfer_count)
        .saturating_mul(ESTIMATED_TRANSFER_BYTES)
}

/// Durably stores a verified permanent `finalization`, with the validator set that it appoints.
fn store_finalization(
    services: &Services,
    finalization: Arc<Finalization>,
    next_validators: Option<ValidatorSet>,
) -> Result<(), StorageError> {
    if let Some(validators) = next_validators {
        services.block_store.backfill_validator_set(validators)?;
    }
    services.block_store.backfill_finalization(finalization)
}

#[cfg(test)]
mod tests;
