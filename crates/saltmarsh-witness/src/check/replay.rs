//! Verifies a ledger file from genesis (P1), and executes it on the model (P6).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::Read;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use rayon::prelude::*;

use super::authority_record::AuthorityRecord;
use super::model::{Accounts, ReferenceLog};
use super::queries::Queries;
use super::registry::Registry;
use super::report::{Promise, Report};
use crate::event::{Execution, FeedEntry};
use crate::format::batch::{
    AUTHORITY_PARTICIPANT, Batch, BatchKey, DUPLICATE_REFERENCE, ISSUANCE_ACCOUNT, OUTCOME_NAMES,
    Outcome, PARTICIPANT_SUSPENDED, SETTLED, Transfer,
};
use crate::format::block::{Block, Header};
use crate::format::codec::Reader;
use crate::format::merkle::{Accumulator, hash_leaf};
use crate::format::operation::Operation;
use crate::format::validators::{Genesis, ValidatorSet};
use crate::format::{Digest, hash_parts};

/// Blocks that are decoded in parallel.
const CHUNK_BLOCK_COUNT: u64 = 64;

/// Returns the epoch of `set`, if it has protocol version 4 or a later one.
fn find_version_4_epoch(set: &ValidatorSet) -> Option<u64> {
    (set.protocol.as_ref()?.version >= 4).then_some(set.epoch)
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
    executed_proposals: HashSet<Digest>,
    authority_record: AuthorityRecord,
    first_version_4_epoch: Option<u64>,
    /// By signer.
    reference_logs: HashMap<u32, ReferenceLog>,
    /// The first epoch with protocol version 3, in which the logs start.
    first_logged_epoch: u64,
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
            executed_proposals: HashSet::new(),
            authority_record: AuthorityRecord::default(),
            first_version_4_epoch: find_version_4_epoch(&genesis.build_validator_set()),
            reference_logs: HashMap::new(),
            first_logged_epoch: 0,
            history: Accumulator::default(),
            outcome_counts: Default::default(),
        }
    }

    /// Replays a file of `download_ledger`. A malformed file or invalid certificate is an error.
    pub fn replay_file(&mut self, mut file: impl Read, report: &mut Report) -> Result<()> {
        let (transitions, finalization) = <(Vec<Vec<u8>>, Vec<u8>)>::deserialize_reader(&mut file)?;
        let mut set = self.genesis.build_validator_set();
        for transition in &transitions {
            if set
                .protocol
                .as_ref()
                .is_none_or(|protocol| protocol.version < 3)
            {
                self.first_logged_epoch = set.epoch + 1;
            }
            set = Reader::decode_all(transition, |reader| set.verify_transition(reader))?;
            self.first_version_4_epoch = self.first_version_4_epoch.or(find_version_4_epoch(&set));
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

    /// Checks and executes the next block. A batch that the model does not support is an error.
    pub fn append_block(&mut self, block: Block, report: &mut Report) -> Result<()> {
        let height = self.headers.len() as u64;
        let timestamp_ms = block.header.timestamp_ms;
        let parameters = &self.genesis.parameters;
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
        for ((batch, outcomes), is_signed) in block.batches.iter().zip(signature_results) {
            let key = batch.key;
            let mut check_batch = |condition, problem: &str| {
                report.check_condition(Promise::Execution, condition, || {
                    format!("batch {key} in block {height} {problem}")
                })
            };
            check_batch(is_signed, "has an invalid signature or authorization");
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
            for (transfer_index, (&transfer, &outcome)) in
                (0..).zip(batch.transfers.iter().zip(outcomes))
            {
                let expected = self.execute_transfer(&block.header, batch, &transfer);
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
            self.is_version_4(&block.header),
        );
        self.registry.authority_revision += u64::from(has_overflowed);
        self.check_link(&block.header, entries.len() as u64, report);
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

    fn is_version_4(&self, header: &Header) -> bool {
        self.first_version_4_epoch
            .is_some_and(|epoch| header.epoch >= epoch)
    }

    fn execute_transfer(&mut self, header: &Header, batch: &Batch, transfer: &Transfer) -> Outcome {
        let signer = batch.key.participant;
        if batch.proposal.is_some()
            && batch.transfers.len() == 1
            && self.authority_record.has_transfer(transfer)
        {
            return DUPLICATE_REFERENCE;
        }
        let log = self.reference_logs.entry(signer).or_default();
        if header.epoch >= self.first_logged_epoch
            && let Err(rejection) = log
                .check_policy(batch)
                .and_then(|()| log.append_reference(header.height, batch.guard, transfer.reference))
        {
            return rejection;
        }
        if self
            .registry
            .is_suspended(signer, header.height.saturating_sub(1))
        {
            return PARTICIPANT_SUSPENDED;
        }
        let outcome = self.accounts.execute_transfer(signer, transfer);
        if signer == AUTHORITY_PARTICIPANT
            && outcome == SETTLED
            && transfer.reference.is_some()
            && self.is_version_4(header)
        {
            self.authority_record
                .add_transfer(*transfer, self.get_parent_timestamp_ms());
        }
        outcome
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
        if let Operation::SetGuardPolicy { is_required } = *operation {
            self.reference_logs
                .entry(signer)
                .or_default()
                .is_guard_required = is_required;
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
