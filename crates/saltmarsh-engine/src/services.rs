//! The handles that a validator's threads share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_consensus::MIN_FULL_BUDGET_BYTES;
use saltmarsh_ledger::{LedgerReader, Mempool};
use saltmarsh_storage::{BlockStore, EvidenceStore, ProcessIds, SnapshotStore};
use saltmarsh_types::{Epoch, Finalization, Genesis, Height, ValidatorId, ValidatorSet};

use crate::RelayChannel;
use crate::sync::ArchiveRead;

/// What a connected peer claims to have finalized. Only a certificate makes it true.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PeerPosition {
    pub epoch: Epoch,
    pub finalized_height: Height,
}

/// A finalized block enters `block_store` before `ledger` shows its state.
pub struct Services {
    pub genesis: Arc<Genesis>,
    pub ledger: LedgerReader,
    pub mempool: Arc<Mempool>,
    pub block_store: BlockStore,
    pub snapshots: SnapshotStore,
    pub evidence: EvidenceStore,
    /// Leads to the thread that reads archived blocks for peers.
    pub archive_read_sender: OnceLock<SyncSender<Weak<ArchiveRead>>>,
    /// A handle of `block_store` with the archive. The replay uses it if no snapshot covers the pruned blocks.
    pub archived_store: OnceLock<BlockStore>,
    /// `None` for a [`Chain`](crate::Chain) without a validator.
    pub(crate) own_id: Option<ValidatorId>,
    pub(crate) relay_channel: Arc<Mutex<RelayChannel>>,
    /// The latest recovery nonce of each peer, which identifies its process.
    pub(crate) peer_process_ids: Mutex<ProcessIds>,
    pub(crate) is_incarnation_confirmed: AtomicBool,
    /// Whether a peer of another incarnation is connected, and its records are not yet refused.
    pub(crate) has_unresolved_peers: AtomicBool,
    pub(crate) has_fork_evidence: AtomicBool,
    pub(crate) is_serving: AtomicBool,
    pub(crate) may_regain_pruned_history: AtomicBool,
    pub(crate) has_connected_quorum: AtomicBool,
    pub(crate) peer_positions: Mutex<BTreeMap<ValidatorId, PeerPosition>>,
    /// The highest finalization that catch-up has verified, which consensus adopts (C11).
    pub(crate) highest_target: Mutex<Option<Arc<Finalization>>>,
}

impl Services {
    /// Whether clients may see any height or state. It is false during recovery (R3, R4), and while
    /// catch-up has stored blocks without a finalization that covers them (D2).
    pub fn is_serving(&self) -> bool {
        self.is_serving.load(Ordering::Acquire) && !self.has_fork_evidence()
    }

    /// Whether a certified chain contradicts the stored one. Nothing is served from then on.
    pub fn has_fork_evidence(&self) -> bool {
        self.has_fork_evidence.load(Ordering::Acquire)
    }

    pub(crate) fn set_serving(&self, is_serving: bool) {
        self.is_serving.store(is_serving, Ordering::Release);
    }

    /// Whether backfill may soon store blocks that are recorded as pruned, as after the restore of a
    /// pruned backup. Clients must not be told that those are gone for good.
    pub fn may_regain_pruned_history(&self) -> bool {
        self.may_regain_pruned_history.load(Ordering::Acquire)
    }

    /// Whether this validator and the members connected to it form a quorum. A follower needs one source.
    pub fn has_connected_quorum(&self) -> bool {
        self.has_connected_quorum.load(Ordering::Acquire)
    }

    pub(crate) fn update_connected_quorum(&self, validators: &ValidatorSet) {
        self.has_connected_quorum
            .store(self.is_quorum_connected(validators), Ordering::Release);
    }

    fn is_quorum_connected(&self, validators: &ValidatorSet) -> bool {
        let positions = self.peer_positions.lock();
        if self.own_id.is_none() {
            return !positions.is_empty();
        }
        let members = validators.members().iter();
        let connected_count = members
            .filter(|member| Some(member.id) == self.own_id || positions.contains_key(&member.id))
            .count();
        connected_count >= validators.quorum()
    }

    /// Whether a quorum of `validators`, or of the set of an earlier call, has been connected since
    /// the start. Peers connect only within one incarnation, and a quorum includes an honest signer
    /// of any restart. Until then, a peer's finalization may be of a reversed chain. A follower may
    /// store such blocks, because it serves only recent ones, and never votes.
    pub(crate) fn confirm_incarnation(&self, validators: &ValidatorSet) -> bool {
        let flag = &self.is_incarnation_confirmed;
        if !flag.load(Ordering::Acquire) && self.is_quorum_connected(validators) {
            flag.store(true, Ordering::Release);
        }
        flag.load(Ordering::Acquire)
    }

    /// Whether a quorum has been connected since the start. Catch-up downloads nothing before that.
    pub fn is_incarnation_confirmed(&self) -> bool {
        self.is_incarnation_confirmed.load(Ordering::Acquire)
    }

    /// Tells the relay the shortest time in which the process of `peer` has answered.
    pub fn set_round_trip(&self, peer: ValidatorId, round_trip: Duration) {
        self.relay_channel
            .lock()
            .round_trips
            .insert(peer, round_trip);
    }

    pub(crate) fn get_round_trips(&self) -> BTreeMap<ValidatorId, Duration> {
        self.relay_channel.lock().round_trips.clone()
    }

    /// Whether the validator must step after an insertion into the mempool: a leader that holds a
    /// full block proposes before its interval ends.
    pub fn is_leader_with_full_block(&self) -> bool {
        self.is_leader() && self.mempool.has_full_block_at_tip(MIN_FULL_BUDGET_BYTES)
    }

    pub(crate) fn is_leader(&self) -> bool {
        let leader = self.relay_channel.lock().leader;
        leader.is_some() && leader == self.own_id
    }

    /// Returns the latest claim of every connected peer, members of other epochs included.
    pub fn get_peer_positions(&self) -> BTreeMap<ValidatorId, PeerPosition> {
        self.peer_positions.lock().clone()
    }
}
