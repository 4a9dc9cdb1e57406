//! Validates proposed blocks, and replays final ones.
//!
//! The payload's digest and the participants' signatures do not depend on execution, so a large block
//! has them checked beside it. Nothing is stored until every check has passed.

use std::sync::Arc;

use saltmarsh_crypto::{hash_bytes, parallel};
use saltmarsh_types::{
    Batch, Block, DecodeError, EntryValues, ExecutedBlock, Header, RestartHistory, ValidatorSet,
    decode_payload_with_limit, derive_entry_salt_key, get_max_leader_state_bytes,
};

use crate::admission::{PayloadChecker, check_signatures};
use crate::builder::start_header;
use crate::ledger::EvaluatedBlock;
use crate::state::BlockState;
use crate::{InvalidBlock, Ledger};

/// A worker verifies at least this many signatures, which takes about 0.4 ms.
const MIN_CHUNK_SIGNATURES: usize = 256;

/// The result of validating a block that is not known to be invalid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Validity {
    Valid(Arc<ExecutedBlock>),
    /// The header's state root is unfinished. Validate again after [`Ledger::set_state_root`].
    Pending,
}

impl Ledger {
    /// Checks the payload and every header field except `shard_root` and `leader_state`, and stores a valid block as
    /// speculative. It does not execute a stored block or the latest result of [`Self::build_block`] again.
    pub fn validate_block(&mut self, block: &Block) -> Result<Validity, InvalidBlock> {
        let Block { header, payload } = block;
        let digest = header.compute_digest();
        if let Some(known) = self
            .get_block(&digest)
            .filter(|known| is_same_slice(&known.payload, payload))
        {
            return Ok(Validity::Valid(known.clone()));
        }
        let parent = self
            .get_state(&header.parent)
            .ok_or(InvalidBlock::UnknownParent(header.parent))?
            .clone();
        let Some(expected) = start_header(&parent, header.view, header.timestamp_ms)? else {
            return Ok(Validity::Pending);
        };
        check_sizes(&parent, header, payload)?;
        let built = self.built_block.get_mut().take().filter(|built| {
            compare_headers(header, &built.block.header).is_ok()
                && is_same_slice(&built.block.payload, payload)
        });
        let evaluated = match built {
            Some(built) => {
                // The builder has checked that the parent's keys verified the other batches.
                verify_batches(&parent, &list_privileged_batches(&parent, &built.batches))?;
                built
            }
            None => self.evaluate_block(&parent, expected, block)?,
        };
        compare_headers(header, &evaluated.block.header)?;
        let EvaluatedBlock {
            block,
            batches,
            transition,
            receipts_tree,
        } = evaluated;
        let executed = Arc::new(ExecutedBlock {
            header: header.clone(),
            digest,
            payload: block.payload,
            batches,
            outcomes: transition.execution.outcomes.clone(),
            entry_values: transition.entry_values.clone(),
        });
        self.store_block(&parent, executed.clone(), transition, Some(receipts_tree));
        Ok(Validity::Valid(executed))
    }

    /// Like [`Self::validate_block`] for a block that needs this validator's vote. Since protocol version 6,
    /// its approvals must also name their incarnation in `restart_history`.
    ///
    /// The state does not know the restarts, so a certified block needs no such check.
    pub fn validate_proposal(
        &mut self,
        block: &Block,
        restart_history: &RestartHistory,
    ) -> Result<Validity, InvalidBlock> {
        let validity = self.validate_block(block)?;
        if let Validity::Valid(executed) = &validity
            && let Some(parent) = self.get_state(&block.header.parent)
            && parent.validator_set.rules().binds_approvals
        {
            let expected = restart_history.get_approval_incarnation(block.header.height);
            for batch in &executed.batches {
                batch
                    .check_incarnation(&parent.validator_set, expected)
                    .map_err(|cause| InvalidBlock::InvalidBatch {
                        key: batch.key(),
                        cause: cause.into(),
                    })?;
            }
        }
        Ok(validity)
    }

    /// Checks and executes the payload of `block`, and completes `header` with the results.
    fn evaluate_block(
        &self,
        parent: &BlockState,
        mut header: Header,
        Block { payload, .. }: &Block,
    ) -> Result<EvaluatedBlock, InvalidBlock> {
        let evaluate_payload = || {
            let max_receipt_count = parent.validator_set.get_max_block_transfers();
            let batches = decode_payload_with_limit(payload, max_receipt_count)?;
            let execute_batches = || {
                let next_set = check_payload(parent, header.timestamp_ms, &batches)?;
                verify_batches(parent, &list_privileged_batches(parent, &batches))?;
                let mut transition = self.execute_payload(parent, &header, &batches, next_set);
                let receipts_tree = transition.complete_header(&mut header, &batches);
                Ok::<_, InvalidBlock>((transition, receipts_tree))
            };
            let verify_transfers = || verify_transfer_batches(parent, &batches);
            let (execution, verdict) =
                parallel::join(payload.len(), execute_batches, verify_transfers);
            let (transition, receipts_tree) = execution?;
            verdict.map(|()| (batches, transition, receipts_tree))
        };
        let (result, payload_digest) =
            parallel::join(payload.len(), evaluate_payload, || hash_bytes(payload));
        let (batches, transition, receipts_tree) = result?;
        header.payload_digest = payload_digest;
        let payload = payload.clone();
        Ok(EvaluatedBlock {
            block: Block { header, payload },
            batches,
            transition,
            receipts_tree,
        })
    }

    /// Executes and finalizes `block`, an authentic, final child of the finalized block, without
    /// verifying batch signatures or Merkle roots. It never needs a state root.
    pub fn replay_block(&mut self, block: &ExecutedBlock) -> Result<(), InvalidBlock> {
        let (header, parent) = (&block.header, self.get_finalized_state().clone());
        if header.parent != parent.digest {
            return Err(InvalidBlock::ParentNotFinalized {
                parent: header.parent,
                finalized: parent.digest,
            });
        }
        if let Some(known) = self.get_block(&block.digest) {
            if known.outcomes != block.outcomes || known.entry_values != block.entry_values {
                return Err(InvalidBlock::OutcomeMismatch(header.height));
            }
        } else {
            compare_field("height", &header.height, &parent.header.height.next())?;
            check_sizes(&parent, header, &block.payload)?;
            // The decoder of a stored or downloaded block does not know the epoch's limit.
            let limit = parent.parameters().max_block_transfers;
            if u64::from(header.receipt_count) > limit {
                return Err(InvalidBlock::from(DecodeError::LimitExceeded {
                    field: "receipt_count",
                    value: header.receipt_count.into(),
                    limit,
                }));
            }
            let next_set = check_payload(&parent, header.timestamp_ms, &block.batches)?;
            compare_field(
                "next_validator_set",
                &header.next_validator_set,
                &next_set.digest(),
            )?;
            let transition = self.execute_payload(&parent, header, &block.batches, next_set);
            let salt_key = derive_entry_salt_key(&transition.salt_seed);
            let entry_values =
                EntryValues::new(header.height, &transition.execution.entries, &salt_key);
            if transition.execution.outcomes != block.outcomes || entry_values != block.entry_values
            {
                return Err(InvalidBlock::OutcomeMismatch(header.height));
            }
            self.store_block(&parent, Arc::new(block.clone()), transition, None);
        }
        self.finalize_block(&block.digest);
        Ok(())
    }
}

/// Compares no bytes if both are one allocation.
fn is_same_slice(left: &[u8], right: &[u8]) -> bool {
    std::ptr::eq(left, right) || left == right
}

/// Checks `batches`, except for their signatures, and returns the next validator set.
fn check_payload(
    parent: &BlockState,
    timestamp_ms: u64,
    batches: &[Batch],
) -> Result<ValidatorSet, InvalidBlock> {
    parent.validator_set.protocol_version().check_supported()?;
    let mut checker = PayloadChecker::new(parent, timestamp_ms);
    for batch in batches {
        let key = batch.key();
        checker
            .admit_batch(batch)
            .map_err(|cause| InvalidBlock::InvalidBatch { key, cause })?;
    }
    Ok(checker.into_next_validator_set())
}

/// Whether `batch` is anything but the transfers of a registered participant. Such a batch executes
/// only after its signature or its approvals are verified.
fn is_privileged(parent: &BlockState, batch: &Batch) -> bool {
    let signer = batch.key().participant;
    batch.operation().is_some() || parent.registry.get_participant(signer).is_none()
}

fn list_privileged_batches(parent: &BlockState, batches: &[Batch]) -> Vec<Batch> {
    let privileged = batches.iter().filter(|batch| is_privileged(parent, batch));
    privileged.cloned().collect()
}

/// Verifies those of `batches` that are not privileged.
fn verify_transfer_batches(parent: &BlockState, batches: &[Batch]) -> Result<(), InvalidBlock> {
    let results = parallel::map_chunks(batches, MIN_CHUNK_SIGNATURES, &|chunk| {
        let mut runs = chunk.split(|batch| is_privileged(parent, batch));
        vec![runs.try_for_each(|run| verify_batches(parent, run))]
    });
    results.into_iter().collect()
}

fn verify_batches(parent: &BlockState, batches: &[Batch]) -> Result<(), InvalidBlock> {
    for (batch, result) in batches
        .iter()
        .zip(check_signatures(parent, batches, |_| Ok(())))
    {
        let key = batch.key();
        result.map_err(|cause| InvalidBlock::InvalidBatch { key, cause })?;
    }
    Ok(())
}

fn check_sizes(parent: &BlockState, header: &Header, payload: &[u8]) -> Result<(), InvalidBlock> {
    let validators = &parent.validator_set;
    let max_block_bytes = validators.get_max_block_bytes();
    let max_leader_state_bytes = match validators.rules().has_terms {
        true => get_max_leader_state_bytes(validators.validator_count()),
        false => 0,
    };
    for (field, size_bytes, limit) in [
        ("payload", payload.len(), max_block_bytes),
        (
            "leader_state",
            header.leader_state.len(),
            max_leader_state_bytes,
        ),
    ] {
        if size_bytes > limit {
            return Err(InvalidBlock::TooLarge {
                field,
                size_bytes,
                limit,
            });
        }
    }
    Ok(())
}

fn compare_field<T: PartialEq + ToString>(
    field: &'static str,
    actual: &T,
    expected: &T,
) -> Result<(), InvalidBlock> {
    if actual != expected {
        let (actual, expected) = (actual.to_string(), expected.to_string());
        return Err(InvalidBlock::HeaderMismatch {
            field,
            actual,
            expected,
        });
    }
    Ok(())
}

pub(crate) fn compare_headers(actual: &Header, expected: &Header) -> Result<(), InvalidBlock> {
    // The exhaustive pattern turns a new header field into a compile error.
    macro_rules! compare_fields {
        ($($field:ident)+) => {
            let Header { version: _, shard_root: _, leader_state: _, $($field),+ } = actual;
            $(compare_field(stringify!($field), $field, &expected.$field)?;)+
        };
    }
    compare_field(
        "version",
        &u8::from(actual.version),
        &expected.version.into(),
    )?;
    compare_fields!(
        epoch height view parent timestamp_ms payload_size payload_digest receipt_count
        receipts_root history_root total_transfer_count validator_set next_validator_set
        checkpoint_height state_root entries_root heads_root
    );
    Ok(())
}
