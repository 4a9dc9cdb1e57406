//! What must survive a restart (D1, D2), and how a validator must react to a disk loss (R1 to R4).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use saltmarsh_consensus::{Body, Message, Record, TermLayout, VoteHistory};
use saltmarsh_engine::{Activity, Services, Validator};
use saltmarsh_storage::{BlockStore, Lookup, MemoryFileSystem, Wal};
use saltmarsh_types::{Decode, Encode, Epoch, Header, Height, View, Vote, VoteKind};

use super::{ChainModel, Checker, NodeModel, compute_quorum};
use crate::coverage::CodePath;
use crate::payload::describe_vote;
use crate::{NodeIndex, Payload};

fn get_position(vote: &Vote) -> (Epoch, View) {
    (vote.epoch, vote.view)
}

#[derive(Default)]
pub(super) struct RecoveryModel {
    /// Whether the disk was ever wiped, rolled back or corrupted.
    has_lost_data: bool,
    /// Whether the disk was wiped or rolled back, and no recovery from a lost WAL has ended since.
    has_lost_votes: bool,
    /// Corruption can stay undetected for any time, so only a wipe clears this.
    is_corrupted: bool,
    /// Whether the disk was rolled back, and the validator has neither detected that nor voted.
    is_rollback_pending: bool,
    /// The position of the highest vote before an undetectable rollback.
    faulty_position: Option<(Epoch, View)>,
    /// Whether the history may have a gap below a downloaded snapshot.
    pub has_requested_snapshot: bool,
    process: ProcessModel,
}

#[derive(Default)]
struct ProcessModel {
    nonce: u128,
    is_lost: bool,
    was_ever_lost: bool,
    /// The highest view of each epoch in which an earlier process voted.
    earlier_views: BTreeMap<Epoch, View>,
    journaled_votes: BTreeSet<Vote>,
    answering_peers: BTreeSet<(Epoch, NodeIndex)>,
    /// The lowest view that each peer has claimed in an answer.
    claimed_views: BTreeMap<(Epoch, NodeIndex), View>,
    has_received_forgotten_vote: bool,
}

impl RecoveryModel {
    /// A signer of the restart is no longer lost. Any other node sets its WAL aside.
    pub fn record_restart(&mut self, is_signer: bool) {
        (self.has_lost_data, self.has_lost_votes) = (true, !is_signer);
        (self.is_rollback_pending, self.has_requested_snapshot) = (false, true);
    }

    /// Whether the earlier `vote` may be forgotten.
    pub fn permits_conflict(&self, vote: &Vote) -> bool {
        Some(get_position(vote)) <= self.faulty_position
    }

    /// Rejects a new signature in a view that may have forgotten votes, even if none conflicts.
    ///
    /// Only votes of one epoch can conflict. `check_recovery_end` covers those of later epochs.
    pub fn check_abstention(&self, node: NodeIndex, vote: &Vote) {
        let earlier_view = self.process.earlier_views.get(&vote.epoch);
        assert!(
            !self.process.was_ever_lost
                || Some(&vote.view) > earlier_view
                || self.process.journaled_votes.contains(vote),
            "R4: node {node} signs {} with a lost WAL, after a vote in {earlier_view:?} of that epoch",
            describe_vote(vote)
        );
    }

    /// Requires a WAL to stay lost until the finalized `tip` has reached every vote that was, or
    /// could have been, signed earlier.
    fn check_recovery_end(&self, node: NodeIndex, tip: &Header, chain: &ChainModel) {
        let validators = chain.get_validator_set(tip.epoch);
        let layout = TermLayout::new(validators);
        let claims = self
            .process
            .claimed_views
            .range((tip.epoch, 0)..(tip.epoch.next(), 0));
        let mut claimed_views = Vec::from_iter(claims.map(|entry| *entry.1));
        claimed_views.sort_unstable();
        // The query cannot have ended in a lower view.
        let query_view = claimed_views.get(compute_quorum(validators.validator_count()) - 1);
        let final_views = Vec::from_iter(
            (1..=tip.height.0).map(|height| chain.get_block(Height(height)).header.view),
        );
        let has_clear_view = query_view.is_some_and(|&query_view| {
            let next_term_start = layout.get_next_term_start(query_view);
            let has_view_in = |first: u64, end: u64| {
                final_views
                    .iter()
                    .any(|view| (first..end).contains(&view.0))
            };
            let has_term_continued = has_view_in(query_view.0 + 1, next_term_start.0);
            has_view_in(query_view.0 + layout.lookahead() + 1, next_term_start.0)
                || has_view_in(
                    next_term_start.0 + layout.lookahead() * u64::from(!has_term_continued),
                    u64::MAX,
                )
        });
        assert!(
            has_clear_view,
            "R4: node {node} clears its lost mark at view {}, after a query in {query_view:?}",
            tip.view
        );
        let tip_position = (&tip.epoch, &tip.view);
        let earlier_position = self.process.earlier_views.last_key_value();
        assert!(
            Some(tip_position) >= earlier_position,
            "R4: node {node} clears its lost mark at {tip_position:?}, after a vote in {earlier_position:?}"
        );
    }
}

impl Checker {
    /// Whether `node` is honest, and its disk holds everything that it has synced since its last
    /// completed recovery. Other nodes count among the f faults for liveness.
    pub fn is_intact(&self, node: NodeIndex) -> bool {
        let recovery = &self.nodes[node].recovery;
        !(self.is_byzantine(node) || recovery.has_lost_votes || recovery.is_corrupted)
    }

    pub fn record_wipe(&mut self, node: NodeIndex) {
        let recovery = &mut self.nodes[node].recovery;
        (recovery.has_lost_data, recovery.has_lost_votes) = (true, true);
        (recovery.is_corrupted, recovery.is_rollback_pending) = (false, false);
    }

    pub fn record_rollback(&mut self, node: NodeIndex) {
        let recovery = &mut self.nodes[node].recovery;
        // The backup may contain corruption from before a wipe.
        recovery.is_corrupted |= recovery.has_lost_data;
        (recovery.has_lost_data, recovery.has_lost_votes) = (true, true);
        recovery.is_rollback_pending = true;
    }

    pub fn record_corruption(&mut self, node: NodeIndex) {
        let recovery = &mut self.nodes[node].recovery;
        (recovery.has_lost_data, recovery.is_corrupted) = (true, true);
    }

    /// Checks what a process that has just opened `disk` has restored.
    pub fn check_start(
        &mut self,
        node: NodeIndex,
        nonce: u128,
        services: &Services,
        disk: &MemoryFileSystem,
    ) {
        self.record_incarnation(node, services);
        let model = &mut self.nodes[node];
        model.checked_state = None;
        model.open_votes.clear();
        model.counters = Default::default();
        model.recovery.process = ProcessModel {
            nonce,
            ..ProcessModel::default()
        };
        if model.is_outdated {
            return;
        }
        let config = &model.config;
        let (_, encodings) = Wal::open(
            Arc::new(disk.deep_copy()),
            *config.genesis.network_id(),
            config.wal_owner,
            config.wal,
        )
        .expect("the engine has opened the WAL");
        let records: Result<Vec<_>, _> = encodings.into_iter().map(Record::from_bytes).collect();
        let mut records = records.expect("the engine has decoded the records");
        let restart_view = self.restart.map(|record| record.view);
        records.retain(|record| Some(record.get_position().1) > restart_view);
        self.check_state(node, services);
        for record in &records {
            match record {
                // A vote that was journaled but not sent can still enter a certificate.
                Record::Vote(message) => {
                    if !self.nodes[node].votes.contains(&message.signed.vote) {
                        self.record_voting(node);
                    }
                    self.check_vote(node, message.signed.vote);
                    self.nodes[node]
                        .recovery
                        .process
                        .journaled_votes
                        .insert(message.signed.vote);
                }
                Record::Certificate(certificate) => {
                    self.check_signer_count(node, certificate);
                    self.check_signatures(node, certificate);
                }
                Record::Block(_) => {}
            }
        }
        let model = &mut self.nodes[node];
        // `votes` is in ascending order, so the highest view of each epoch is inserted last.
        model
            .recovery
            .process
            .earlier_views
            .extend(model.votes.iter().map(get_position));
        if self.are_rules_checked && self.is_intact(node) {
            self.check_durability(node, &services.block_store.get_tip(), &records);
            self.check_stored_blocks(node, disk);
        }
    }

    /// Reads every block from a copy of `disk`, so that the reads repair nothing.
    fn check_stored_blocks(&self, node: NodeIndex, disk: &MemoryFileSystem) {
        let NodeModel {
            config, recovery, ..
        } = &self.nodes[node];
        let store = BlockStore::open(
            Arc::new(disk.deep_copy()),
            &config.genesis,
            config.block_store,
        )
        .expect("the engine has opened the block store");
        for height in (1..=store.get_tip().height.0).map(Height) {
            match store.get_encoded_block(height) {
                Ok(Lookup::Available(bytes))
                    if bytes == self.chain.get_block(height).to_bytes() => {}
                Ok(Lookup::Pruned) => {}
                Ok(Lookup::Missing) if recovery.has_requested_snapshot => {}
                result => {
                    panic!("D2: node {node} restarts with {result:?} at stored height {height}")
                }
            }
        }
    }

    /// Checks that `records` hold every sent vote and every served block above the stored `tip`.
    fn check_durability(&mut self, node: NodeIndex, tip: &Header, records: &[Record]) {
        let model = &self.nodes[node];
        for vote in model
            .votes
            .iter()
            .rev()
            .take_while(|vote| get_position(vote) > (tip.epoch, tip.view))
        {
            assert!(
                model.recovery.process.journaled_votes.contains(vote)
                    || (tip.is_epoch_boundary() && vote.epoch == tip.epoch),
                "D1: node {node} restarts without its sent vote {}",
                describe_vote(vote)
            );
        }
        for height in (tip.height.0 + 1..=model.served_height.0).map(Height) {
            let served = self.chain.get_block(height);
            let has_block = records.iter().any(
                |record| matches!(record, Record::Block(block) if block.header == served.header),
            );
            let has_finalization = records.iter().any(|record| {
                matches!(record, Record::Certificate(certificate)
                    if certificate.vote.kind == VoteKind::Finalize && certificate.vote.view >= served.header.view)
            });
            assert!(
                has_block && has_finalization,
                "D2: node {node} restarts without the block or a finalization of its served height {height}"
            );
        }
        self.coverage
            .record_event_if(!model.votes.is_empty(), CodePath::DurabilityAudit);
    }

    /// Notes whether `payload`, which `node` is about to handle, proves that it was rolled back.
    pub fn record_recovery_answer(
        &mut self,
        node: NodeIndex,
        sender: NodeIndex,
        payload: &Payload,
        validator: &Validator,
    ) {
        let Some(Message {
            status,
            body:
                Body::RecoveryResponse {
                    nonce,
                    latest_votes,
                    ..
                },
        }) = &payload.message
        else {
            return;
        };
        let is_sender_honest = !self.is_byzantine(sender);
        let model = &mut self.nodes[node];
        let process = &mut model.recovery.process;
        if *nonce == process.nonce {
            let view = process
                .claimed_views
                .entry((status.epoch, sender))
                .or_insert(status.view);
            *view = status.view.min(*view);
        }
        let answers = process
            .answering_peers
            .iter()
            .filter(|answer| answer.0 == status.epoch);
        let may_have_ended =
            answers.count() + 1 >= compute_quorum(validator.validators().validator_count());
        if *nonce == process.nonce
            && status.epoch == validator.validators().epoch()
            && validator.get_activity() == Activity::Recovering
            && process.answering_peers.insert((status.epoch, sender))
            && is_sender_honest
            && !may_have_ended
            && let Some((height, _)) = model.checked_state
        {
            process.has_received_forgotten_vote |= latest_votes.iter().any(|signed| {
                signed.vote.view > self.chain.get_block(height).header.view
                    && !process.journaled_votes.contains(&signed.vote)
            });
        }
    }

    pub(super) fn check_recovery(
        &mut self,
        node: NodeIndex,
        validator: &Validator,
        services: &Services,
    ) {
        if self.is_byzantine(node) {
            return;
        }
        let is_lost = validator.vote_history() == VoteHistory::Lost;
        assert!(
            !(self.are_rules_checked && is_lost && self.is_intact(node)),
            "R1: node {node} treats the WAL of an intact disk as lost"
        );
        let recovery = &mut self.nodes[node].recovery;
        recovery.process.was_ever_lost |= is_lost;
        if std::mem::replace(&mut recovery.process.is_lost, is_lost) && !is_lost {
            if self.are_rules_checked {
                recovery.check_recovery_end(node, &services.block_store.get_tip(), &self.chain);
            }
            recovery.has_lost_votes = false;
            self.coverage.record_event(CodePath::LostWalRecovery);
        }
        if !recovery.is_rollback_pending {
            return;
        }
        if is_lost || recovery.process.has_received_forgotten_vote {
            assert!(
                is_lost || !self.are_rules_checked,
                "R2: node {node} ignores a vote that is absent from its WAL"
            );
            recovery.is_rollback_pending = false;
            self.coverage.record_event(CodePath::DetectedRollback);
        } else if validator.get_activity() == Activity::Voting
            || validator.counters().signed_votes > 0
        {
            self.record_voting(node);
        }
    }

    /// Notes that `node` has resumed voting, which makes it faulty if its rollback is undetected.
    fn record_voting(&mut self, node: NodeIndex) {
        let model = &mut self.nodes[node];
        if std::mem::take(&mut model.recovery.is_rollback_pending) && !model.is_byzantine {
            model.recovery.faulty_position = model.votes.last().map(get_position);
            model.served_height = Height(0);
            self.rolled_back_ids.insert(model.config.own_id);
            self.coverage.record_event(CodePath::UndetectedRollback);
        }
    }
}
