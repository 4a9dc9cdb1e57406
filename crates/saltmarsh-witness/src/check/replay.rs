//! Verifies a ledger file from genesis (P1), and executes it on the model (P6).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::Read;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use rayon::prelude::*;

use super::authority_record::AuthorityRecord;
use super::feeds::Feeds;
use super::model::{Accounts, GuardWindow, ReferenceLog, TransferContext};
use super::queries::Queries;
use super::registry::Registry;
use super::report::{Promise, Report};
use crate::event::{Execution, FeedEntry};
use crate::format::batch::{
    AUTHORITY_PARTICIPANT, Batch, BatchKey, DUPLICATE_REFERENCE, ISSUANCE_ACCOUNT,
    MAX_TRANSFER_COUNT, OUTCOME_NAMES, Outcome, PARTICIPANT_SUSPENDED, SETTLED, Transfer,
};
use crate::format::block::{Block, Header};
use crate::format::codec::Reader;
use crate::format::merkle::{Accumulator, hash_leaf};
use crate::format::operation::Operation;
use crate::format::validators::{Genesis, ValidatorSet};
use crate::format::{Digest, hash_parts};

/// Blocks that are decoded in parallel.
const CHUNK_BLOCK_COUNT: u64 = 64;

/// The protocol version and the block limit of an epoch.
#[derive(Clone, Copy)]
struct EpochRules {
    version: u16,
    max_receipt_count: u64,
}

impl EpochRules {
    fn new(set: &ValidatorSet) -> Self {
        let protocol = set.protocol.as_ref();
        let block_limit = protocol.and_then(|protocol| protocol.parameters.max_block_transfers);
        Self {
            version: protocol.map_or(1, |protocol| protocol.version),
            max_receipt_count: block_limit.unwrap_or(MAX_TRANSFER_COUNT),
        }
    }
}

/// The replayed chain, without its transfers.
pub struct Ledger<'a> {
    pub genesis: &'a Genesis,
    /// Indexed by height.
    pub headers: Vec<Header>,
    /// Indexed by height.
    pub digests: Vec<Digest>,
    pub executions: HashMap<BatchKey, Execution>,
    /// Indexed by height.
    pub supplies: Vec<u128>,
    pub(super) registry: Registry<'a>,
    pub queries: Queries,
    accounts: Accounts,
    feeds: Feeds,
    executed_proposals: HashSet<Digest>,
    authority_record: AuthorityRecord,
    /// Indexed by epoch.
    epoch_rules: Vec<EpochRules>,
    /// By signer.
    reference_logs: HashMap<u32, ReferenceLog>,
    guard_window: GuardWindow,
    /// The log entries of the current block.
    new_entry_count: usize,
    history: Accumulator,
    outcome_counts: [u64; OUTCOME_NAMES.len()],
}

impl<'a> Ledger<'a> {
    pub fn new(genesis: &'a Genesis, queries: Queries) -> Self {
        Self {
            genesis,
            headers: Vec::new(),
            digests: Vec::new(),
            executions: HashMap::new(),
            supplies: Vec::new(),
            registry: Registry::new(genesis),
            queries,
            accounts: Accounts::new(genesis),
            feeds: Feeds::default(),
            executed_proposals: HashSet::new(),
            authority_record: AuthorityRecord::default(),
            epoch_rules: vec![EpochRules::new(&genesis.build_validator_set())],
            reference_logs: HashMap::new(),
            guard_window: GuardWindow::default(),
            new_entry_count: 0,
            history: Accumulator::default(),
            outcome_counts: Default::default(),
        }
    }

    /// Replays a file of `download_ledger`. A malformed file or invalid certificate is an error.
    pub fn replay_file(&mut self, mut file: impl Read, report: &mut Report) -> Result<()> {
        let (transitions, finalization) = <(Vec<Vec<u8>>, Vec<u8>)>::deserialize_reader(&mut file)?;
        let mut set = self.genesis.build_validator_set();
        for transition in &transitions {
            set = Reader::decode_all(transition, |reader| set.verify_transition(reader))?;
            self.append_epoch(&set);
        }
        let tip = Reader::decode_all(&finalization, |reader| set.verify_finalization(reader))?;
        for first_height in (0..=tip.height).step_by(CHUNK_BLOCK_COUNT as usize) {
            let chunk = (first_height..=tip.height.min(first_height + CHUNK_BLOCK_COUNT - 1))
                .map(|height| {
                    Vec::<u8>::deserialize_reader(&mut file)
                        .with_context(|| format!("cannot read block {height}"))
                })
                .collect::<Result<Vec<_>>>()?;
            let blocks: Vec<_> = chunk
                .par_iter()
                .map(|bytes| Reader::decode_all(bytes, Block::decode))
                .collect();
            for block in blocks {
                self.append_block(block?, report)?;
            }
        }
        report.check_condition(
            Promise::Agreement,
            self.digests.last() == Some(&tip.compute_digest()),
            || {
                format!(
                    "block {} differs from the one in its finalization",
                    tip.height
                )
            },
        );
        let outcomes: BTreeMap<_, _> = OUTCOME_NAMES
            .iter()
            .zip(self.outcome_counts)
            .filter(|(_, count)| *count > 0)
            .collect();
        report.notes.push(format!(
            "ledger: height {}, epoch {}, {} batches, outcomes {outcomes:?}",
            tip.height,
            tip.epoch,
            self.executions.len()
        ));
        Ok(())
    }

    pub fn append_epoch(&mut self, set: &ValidatorSet) {
        self.epoch_rules.push(EpochRules::new(set));
    }

    /// Checks and executes the next block. A batch that the model does not support is an error.
    pub fn append_block(&mut self, block: Block, report: &mut Report) -> Result<()> {
        let height = self.headers.len() as u64;
        let timestamp_ms = block.header.timestamp_ms;
        let (parameters, rules) = (&self.genesis.parameters, self.get_rules(&block.header));
        let signature_results: Vec<_> = block
            .batches
            .par_iter()
            .map(|(batch, _)| self.registry.is_authorized(batch, timestamp_ms))
            .collect();
        let mut supply = self
            .supplies
            .last()
            .copied()
            .unwrap_or_else(|| self.accounts.compute_supply());
        let (mut entries, mut first_index) = (Vec::new(), 0);
        self.feeds.check_entries(&block, &self.accounts, report);
        self.accounts.expire_holds(timestamp_ms);
        for ((batch, outcomes), is_signed) in block.batches.iter().zip(signature_results) {
            let key = batch.key;
            let mut check_batch = |condition, problem: &str| {
                report.check_condition(Promise::Execution, condition, || {
                    format!("batch {key} in block {height} {problem}")
                })
            };
            check_batch(is_signed, "has an invalid signature or authorization");
            check_batch(
                rules.version >= 5 || !batch.needs_version_5(),
                "needs protocol version 5",
            );
            check_batch(
                u64::from(first_index) + outcomes.len() as u64 <= rules.max_receipt_count,
                "exceeds max_block_transfers",
            );
            if let Some((proposal_digest, _)) = batch.proposal {
                check_batch(
                    self.executed_proposals.insert(proposal_digest),
                    "repeats a proposal",
                );
            }
            let validity = key
                .get_time_ms()
                .saturating_sub(parameters.max_clock_skew_ms)
                ..=key.get_time_ms() + parameters.batch_ttl_ms;
            check_batch(
                validity.contains(&timestamp_ms),
                "is outside its validity period",
            );
            let is_too_long = |item: &Transfer| {
                item.options.is_hold
                    && item.decision.is_none()
                    && item.options.deadline_ms > Some(*validity.end())
            };
            check_batch(
                !batch.transfers.iter().any(is_too_long),
                "has a hold that outlasts it",
            );
            let execution = Execution {
                height,
                timestamp_ms,
                first_index,
                digest: batch.digest,
                outcomes_digest: hash_parts(&[outcomes]),
            };
            check_batch(
                *self.executions.entry(key).or_insert(execution) == execution,
                "executed twice",
            );
            let mut has_expected_outcomes = match &batch.operation {
                Some(operation) => {
                    *outcomes == [self.execute_operation(key.participant, operation, height)?]
                }
                None => true,
            };
            let expected_outcomes = self.execute_transfers(&block.header, first_index, batch);
            for (transfer_index, (&transfer, &outcome)) in
                (0..).zip(batch.transfers.iter().zip(outcomes))
            {
                let expected = expected_outcomes[usize::from(transfer_index)];
                if expected == SETTLED && transfer.payer == ISSUANCE_ACCOUNT {
                    supply += u128::from(transfer.amount);
                } else if expected == SETTLED && transfer.payee == ISSUANCE_ACCOUNT {
                    supply -= u128::from(transfer.amount);
                }
                has_expected_outcomes &= expected == outcome;
                self.outcome_counts[usize::from(outcome)] += 1;
                entries.push(FeedEntry {
                    cursor: (height, first_index + u32::from(transfer_index)),
                    timestamp_ms,
                    key,
                    transfer_index,
                    transfer,
                    outcome,
                });
            }
            check_batch(
                has_expected_outcomes,
                "has outcomes that differ from the model's",
            );
            first_index += outcomes.len() as u32;
        }
        let has_overflowed = self.authority_record.finish_block(
            block.batches.iter().map(|(batch, _)| batch),
            self.get_parent_timestamp_ms(),
            rules.version >= 4,
        );
        let entry_count = std::mem::take(&mut self.new_entry_count);
        self.guard_window
            .append_block(height, entry_count, rules.version >= 5);
        self.registry.authority_revision += u64::from(has_overflowed);
        self.check_link(&block.header, entries.len() as u64, report);
        let participant_count = self.genesis.participants.len() as u32;
        self.feeds.check_heads(
            &block.header,
            participant_count,
            &self.reference_logs,
            report,
        );
        self.queries.observe_block(height, &entries, &self.accounts);
        let digest = block.header.compute_digest();
        self.history.push_leaf(hash_leaf(&digest));
        self.digests.push(digest);
        self.supplies.push(supply);
        self.headers.push(block.header);
        Ok(())
    }

    fn get_parent_timestamp_ms(&self) -> u64 {
        self.headers.last().map_or(0, |parent| parent.timestamp_ms)
    }

    /// `check_link` reports a header whose epoch has no transition.
    fn get_rules(&self, header: &Header) -> EpochRules {
        self.epoch_rules[(header.epoch as usize).min(self.epoch_rules.len() - 1)]
    }

    pub fn has_version_5(&self) -> bool {
        self.epoch_rules.iter().any(|rules| rules.version >= 5)
    }

    fn execute_transfers(
        &mut self,
        header: &Header,
        first_index: u32,
        batch: &Batch,
    ) -> Vec<Outcome> {
        let (signer, version) = (batch.key.participant, self.get_rules(header).version);
        if let (Some(_), [transfer]) = (&batch.proposal, batch.transfers.as_slice())
            && transfer.decision.is_none()
            && self.authority_record.has_transfer(transfer)
        {
            return vec![DUPLICATE_REFERENCE];
        }
        let is_suspended = |participant| {
            self.registry
                .is_suspended(participant, header.height.saturating_sub(1))
        };
        let context = TransferContext {
            signer,
            timestamp_ms: header.timestamp_ms,
            is_owner_blocked: &|owner| version >= 5 && is_suspended(owner),
        };
        let resolutions = batch.transfers.iter().map(|&item| {
            let decision = item.decision?;
            Some(match is_suspended(signer) {
                true => PARTICIPANT_SUSPENDED,
                false => self.accounts.execute_resolution(&context, item, decision),
            })
        });
        if let Some(outcomes) = resolutions.collect() {
            return outcomes;
        }
        let log = self.reference_logs.entry(signer).or_default();
        let mut outcomes = Vec::new();
        for transfer in &batch.transfers {
            // The logs start with version 3.
            let reference = transfer.reference.filter(|_| version >= 3);
            let result = log.check_policy(batch).and_then(|()| {
                log.append_reference(header.height, &self.guard_window, batch.guard, reference)
            });
            if let Err(rejection) = result {
                outcomes.push(rejection);
                continue;
            }
            self.new_entry_count += usize::from(reference.is_some());
            outcomes.push(if is_suspended(signer) {
                PARTICIPANT_SUSPENDED
            } else {
                SETTLED
            });
        }
        let mut start = 0;
        for group in batch
            .transfers
            .split_inclusive(|transfer| !transfer.options.is_linked)
        {
            let group_outcomes = &mut outcomes[start..][..group.len()];
            if group[0].options.is_hold && group_outcomes[0] == SETTLED {
                let cursor = (header.height, first_index as u16 + start as u16);
                group_outcomes[0] = self.accounts.execute_hold(&context, cursor, &group[0]);
            } else {
                self.accounts.execute_group(&context, group, group_outcomes);
            }
            start += group.len();
        }
        if signer == AUTHORITY_PARTICIPANT && version >= 4 {
            let parent_timestamp_ms = self.get_parent_timestamp_ms();
            for (transfer, &outcome) in batch.transfers.iter().zip(&outcomes) {
                if outcome == SETTLED && transfer.reference.is_some() {
                    self.authority_record
                        .add_transfer(*transfer, parent_timestamp_ms);
                }
            }
        }
        outcomes
    }

    fn execute_operation(
        &mut self,
        signer: u32,
        operation: &Operation,
        height: u64,
    ) -> Result<Outcome> {
        if self.registry.is_suspended(signer, height.saturating_sub(1)) {
            return Ok(PARTICIPANT_SUSPENDED);
        }
        match *operation {
            Operation::SetGuardPolicy { is_required } => {
                self.reference_logs
                    .entry(signer)
                    .or_default()
                    .is_guard_required = is_required;
            }
            Operation::SetAccountStatus { account, status } => {
                return Ok(self.accounts.set_status(signer, account, status));
            }
            Operation::SetAccountFrozen { account, is_frozen } => {
                return Ok(self.accounts.set_frozen(signer, account, is_frozen));
            }
            _ => {}
        }
        self.registry.execute_operation(signer, operation, height)
    }

    fn check_link(&self, header: &Header, transfer_count: u64, report: &mut Report) {
        let height = self.headers.len() as u64;
        let mut check_field = |field: &str, condition| {
            report.check_condition(Promise::Agreement, condition, || {
                format!("{field} of block {height} does not follow from the earlier blocks")
            })
        };
        check_field("height", header.height == height);
        check_field(
            "parent",
            header.parent == *self.digests.last().unwrap_or(&self.genesis.network_id),
        );
        check_field(
            "history_root",
            header.history_root == self.history.compute_root(),
        );
        if let Some(parent) = self.headers.last() {
            check_field(
                "epoch",
                header.epoch.checked_sub(parent.epoch) == Some(parent.is_boundary().into()),
            );
            check_field(
                "view",
                (header.epoch, header.view) > (parent.epoch, parent.view),
            );
            check_field(
                "validator_set",
                header.validator_set == parent.next_validator_set,
            );
            check_field("timestamp_ms", header.timestamp_ms >= parent.timestamp_ms);
            check_field(
                "total_transfer_count",
                header
                    .total_transfer_count
                    .checked_sub(parent.total_transfer_count)
                    == Some(transfer_count),
            );
        }
    }
}
