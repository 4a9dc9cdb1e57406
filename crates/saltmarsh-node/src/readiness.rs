//! Whether the validator is ready, and why not.

use std::sync::atomic::Ordering;

use saltmarsh_api::{CatchUpProgress, Readiness};
use saltmarsh_engine::Activity;
use saltmarsh_types::NOMINAL_BLOCK_INTERVAL_MS;

use crate::clock::read_clocks;
use crate::state::NodeState;

/// Finality counts as stalled no sooner than after this many block intervals.
const MIN_STALL_INTERVALS: u64 = 4;
/// However short the block interval is, an idle chain may wait 400 ms between blocks (L2).
const MIN_STALL_TIMEOUT_MS: u64 = 2 * NOMINAL_BLOCK_INTERVAL_MS;
/// The bounds of the space that backfill leaves for new blocks, beyond `storage.min_free_bytes`.
const MIN_HEADROOM_BYTES: u64 = 16 << 20;
const MAX_HEADROOM_BYTES: u64 = 1 << 30;
/// Catch-up leaves a quarter of `storage.min_free_bytes`, up to this size, for a start and for pruning.
const MAX_CATCH_UP_RESERVE_BYTES: u64 = 128 << 20;

impl NodeState {
    pub fn has_space_for_catch_up(&self) -> bool {
        let reserve_bytes = MAX_CATCH_UP_RESERVE_BYTES.min(self.config.storage.min_free_bytes / 4);
        self.free_bytes.load(Ordering::Relaxed) >= reserve_bytes
    }

    /// Backfill must not use the space below which submissions are refused.
    pub fn has_space_for_backfill(&self) -> bool {
        let min_free_bytes = self.config.storage.min_free_bytes;
        let headroom_bytes = min_free_bytes.clamp(MIN_HEADROOM_BYTES, MAX_HEADROOM_BYTES);
        self.has_space_for(headroom_bytes)
    }

    /// Whether `storage.min_free_bytes` would remain free after writing `size_bytes`.
    pub fn has_space_for(&self, size_bytes: u64) -> bool {
        let min_free_bytes = self.config.storage.min_free_bytes;
        self.free_bytes.load(Ordering::Relaxed) >= min_free_bytes.saturating_add(size_bytes)
            && self.disk.describe_inode_shortage().is_none()
    }

    /// Returns the reason for refusing submissions, if too few bytes or inodes are free.
    pub fn describe_low_disk_space(&self) -> Option<String> {
        let free_bytes = self.free_bytes.load(Ordering::Relaxed);
        let min_free_bytes = self.config.storage.min_free_bytes;
        (free_bytes < min_free_bytes).then(|| {
            format!("the data directory has {free_bytes} free bytes, below storage.min_free_bytes {min_free_bytes}")
        }).or_else(|| self.disk.describe_inode_shortage())
    }

    /// Returns the state and the reason of a node that has no snapshot. It names no height.
    pub fn describe_recovery(&self) -> (Readiness, String) {
        if self.services.has_fork_evidence() {
            let reason = "a certified chain contradicts the stored one; waiting for peers to show whether a restart explains it";
            return (Readiness::Recovering, reason.to_owned());
        }
        if let Some(report) = self.get_follower_report() {
            return self.describe_follower_recovery(&report);
        }
        let catch_up = *self.catch_up.lock();
        if let Some(progress) = catch_up {
            let download_status = match self.services.is_incarnation_confirmed() {
                true => format!(
                    "{} of {} snapshot chunks downloaded",
                    progress.downloaded_chunk_count, progress.total_chunk_count
                ),
                false => format!(
                    "downloads start once a quorum is connected; {}",
                    self.describe_dependencies()
                ),
            };
            let behind_count = self.count_blocks_behind(&progress);
            let reason = format!("catching up: {behind_count} blocks behind, {download_status}");
            return (Readiness::CatchingUp, reason);
        }
        let activity = self.status.lock().activity;
        let (readiness, reason) = match activity {
            Activity::Voting | Activity::Recovering => (
                Readiness::Recovering,
                "recovering: waiting for a quorum of peers to confirm the latest block",
            ),
            Activity::AwaitingBlocks => (
                Readiness::CatchingUp,
                "waiting for peers to supply missing or damaged blocks",
            ),
            Activity::NotMember => (
                Readiness::CatchingUp,
                "not a member of the latest known validator set",
            ),
            Activity::MissingVotingKey => (
                Readiness::Recovering,
                "key_directory lacks the voting key that the validator set names",
            ),
        };
        (
            readiness,
            format!("{reason}; {}", self.describe_dependencies()),
        )
    }

    /// Names what a stalled or recovering validator waits for.
    fn describe_dependencies(&self) -> String {
        match self.disk.describe_blocked_operation() {
            // A blocked consensus thread does not update the connected peers.
            Some(reason) if self.disk.is_wal_blocked() => reason,
            Some(reason) => format!("{reason}; {}", self.describe_peers()),
            None => self.describe_peers(),
        }
    }

    /// Returns the reason for refusing submissions, until a validator that has started first reaches
    /// its peers. If it falls behind later, it still forwards batches, as it does during a stall.
    pub fn describe_startup_lag(&self) -> Option<String> {
        match self.has_rejoined.load(Ordering::Relaxed) {
            true => None,
            false => self.describe_lag(),
        }
    }

    fn is_recovering(&self) -> bool {
        self.get_snapshot().is_none() || self.catch_up.lock().is_some()
    }

    /// Whether this validator serves, and is within one block of its peers.
    pub fn has_caught_up(&self) -> bool {
        !self.is_recovering() && self.describe_lag().is_none()
    }

    /// Describes a validator that has started or fallen behind, until it is within one block of its peers.
    fn describe_lag(&self) -> Option<String> {
        if self.has_reached_peers.load(Ordering::Relaxed) {
            return None;
        }
        let state = self.services.ledger.get_state();
        let positions = self.services.get_peer_positions();
        let members = state.validator_set().members().iter();
        let mut heights: Vec<_> = members
            .filter_map(|member| Some(positions.get(&member.id)?.finalized_height))
            .collect();
        heights.sort_unstable();
        // An honest peer has reached the (f + 1)-th highest claim.
        let peer_height = heights.iter().nth_back(state.validator_set().max_faulty());
        let behind_count = peer_height?.0.saturating_sub(state.height().0);
        if behind_count <= 1 {
            self.has_reached_peers.store(true, Ordering::Relaxed);
            self.has_rejoined.store(true, Ordering::Relaxed);
            return None;
        }
        Some(format!("catching up: {behind_count} blocks behind"))
    }

    fn describe_peers(&self) -> String {
        let (state, positions) = (
            self.services.ledger.get_state(),
            self.services.get_peer_positions(),
        );
        let validator_set = state.validator_set();
        let members = validator_set.members().iter();
        let connected_count = members
            .filter(|member| member.id == self.own_id || positions.contains_key(&member.id))
            .count();
        let (member_count, quorum) = (validator_set.validator_count(), validator_set.quorum());
        let mut text = format!("{connected_count} of {member_count} connected, {quorum} needed");
        if member_count > 1 && self.transport.get_statistics().consensus.connected_peers == 0 {
            text += "; connected peers: 0; if the peers have changed their keys or addresses, set \
                     transition_chain_file to a current chain";
        }
        text
    }

    pub fn count_blocks_behind(&self, progress: &CatchUpProgress) -> u64 {
        progress
            .target_height
            .0
            .saturating_sub(self.services.ledger.get_finalized_height().0)
    }

    /// Returns the time since a block last became final here, or since the recovery.
    pub fn get_finalization_age_ms(&self) -> u64 {
        let published_at = self.status.lock().published_at;
        read_clocks()
            .monotonic
            .saturating_sub(published_at)
            .as_millis() as u64
    }

    pub fn get_stall_timeout_ms(&self) -> u64 {
        let state = self.services.ledger.get_state();
        let block_interval_ms = state.validator_set().parameters().block_interval_ms;
        self.config
            .api
            .stall_timeout_ms
            .max(MIN_STALL_TIMEOUT_MS)
            .max(MIN_STALL_INTERVALS * block_interval_ms)
    }

    fn describe_stall(&self) -> Option<String> {
        let age_ms = self.get_finalization_age_ms();
        let symptom = if age_ms > self.get_stall_timeout_ms() {
            format!(
                "no block has become final for {:.1} s",
                age_ms as f64 / 1000.0
            )
        } else if !self.services.has_connected_quorum() {
            "no quorum is connected".to_owned()
        } else {
            return None;
        };
        Some(format!("{symptom}; {}", self.describe_dependencies()))
    }

    /// Returns the most severe state that applies, and unless it is ready, the reasons for all.
    pub fn get_readiness(&self) -> (Readiness, Option<String>) {
        if self.is_stopping() {
            let reason = "the validator is shutting down".to_owned();
            return (Readiness::ShuttingDown, Some(reason));
        }
        let monitor = self.monitor.lock().clone();
        let invalid_tokens = monitor.has_invalid_tokens_file.then(|| {
            let file_name = match self.config.api.access_tokens_file {
                Some(_) => "api.access_tokens_file",
                None => saltmarsh_api::files::OPERATOR_TOKEN_FILE_NAME,
            };
            format!("{file_name} is missing or invalid, so no token is valid")
        });
        let problems = [
            invalid_tokens.map(|reason| (Readiness::InvalidAccessTokens, reason)),
            match self.is_recovering() {
                // Steps continue beside a blocked sync, so the validator also finds itself behind its peers.
                _ if self.disk.is_wal_blocked() && self.get_snapshot().is_some() => {
                    let reason = self.describe_stall();
                    let reason = reason.unwrap_or_else(|| self.describe_dependencies());
                    Some((Readiness::Stalled, reason))
                }
                true => Some(self.describe_recovery()),
                false => self
                    .describe_lag()
                    .map(|reason| (Readiness::CatchingUp, reason))
                    .or_else(|| Some((Readiness::Stalled, self.describe_stall()?))),
            },
            self.describe_low_disk_space()
                .map(|reason| (Readiness::LowDiskSpace, reason)),
            monitor
                .clock_skew
                .map(|reason| (Readiness::ClockSkew, reason)),
        ];
        let problem = problems
            .into_iter()
            .flatten()
            .reduce(|(readiness, reasons), (_, reason)| {
                (readiness, format!("{reasons}; {reason}"))
            });
        problem.map_or((Readiness::Ready, None), |(readiness, reason)| {
            (readiness, Some(reason))
        })
    }
}
