//! Submits the batches that are not final. Rows get a new batch ID only in state `Unsent`, to which
//! only a confirmed expiry returns them.

use std::collections::VecDeque;

use anyhow::{Result, anyhow};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use indicatif::ProgressBar;
use saltmarsh_api::ErrorCode;
use saltmarsh_client::{ClientError, Participant, SubmitError, generate_batch_id};
use saltmarsh_types::Transfer;

use super::journal::{BatchState, Journal, ROWS_PER_BATCH, Record};

/// The number of expired IDs of one batch after which a run stops.
const MAX_EXPIRY_COUNT: u8 = 3;

/// Returns the first failure, after the batches in flight have ended. Cancelling it is safe.
pub async fn send_batches(
    participant: &Participant,
    transfers: &[Transfer],
    journal: &mut Journal,
    max_batches_in_flight: usize,
    progress_bar: &ProgressBar,
) -> Result<()> {
    let chunks: Vec<_> = transfers.chunks(ROWS_PER_BATCH).collect();
    let mut queue: VecDeque<_> = (0..chunks.len())
        .filter(|&index| !matches!(journal.states()[index], BatchState::Final(..)))
        .collect();
    let mut expiry_counts = vec![0; chunks.len()];
    let mut submissions = FuturesUnordered::new();
    let mut first_failure = None;
    loop {
        while submissions.len() < max_batches_in_flight
            && let Some(batch_index) = queue.pop_front()
        {
            let batch = match journal.states()[batch_index] {
                // The same ID and content are the same batch. The key may have been rotated.
                BatchState::Signed(batch_id) => {
                    participant.sign_transfers(batch_id, chunks[batch_index])?
                }
                _ => {
                    let batch =
                        participant.sign_transfers(generate_batch_id(), chunks[batch_index])?;
                    journal.append_record(Record::from_batch(batch_index, &batch))?;
                    batch
                }
            };
            submissions.push(async move {
                (
                    batch_index,
                    batch.key().id,
                    participant.client().submit_batch(&batch).await,
                )
            });
        }
        // A submission sends nothing until it is polled, which follows this commit.
        journal.commit_records()?;
        let Some(first_result) = submissions.next().await else {
            return first_failure.map_or(Ok(()), Err);
        };
        let ready_results = std::iter::from_fn(|| submissions.next().now_or_never().flatten());
        for (batch_index, batch_id, result) in std::iter::once(first_result).chain(ready_results) {
            match result {
                Ok(execution) => {
                    progress_bar.inc(execution.outcomes.len() as u64);
                    journal.append_record(Record::Final {
                        batch_index,
                        batch_id,
                        execution,
                    })?;
                }
                Err(SubmitError::Expired(_)) => {
                    journal.append_record(Record::Expired { batch_index })?;
                    expiry_counts[batch_index] += 1;
                    queue.push_front(batch_index);
                    if expiry_counts[batch_index] >= MAX_EXPIRY_COUNT {
                        queue.clear();
                        first_failure.get_or_insert(anyhow!("a batch expired {MAX_EXPIRY_COUNT} times without executing; check this machine's clock"));
                    }
                }
                Err(SubmitError::Unresolved { cause, .. }) if is_pruned(&cause) => {
                    if max_batches_in_flight == 1 {
                        queue.clear();
                    }
                    first_failure.get_or_insert(anyhow!("batch {batch_id} may have executed in blocks that the validators have pruned, so its rows are not signed again; configure an endpoint that retains those blocks"));
                }
                Err(error) => {
                    queue.clear();
                    first_failure.get_or_insert(error.into());
                }
            }
        }
    }
}

fn is_pruned(error: &ClientError) -> bool {
    match error {
        ClientError::Timeout { last_error, .. } => last_error.as_deref().is_some_and(is_pruned),
        _ => error.code() == Some(ErrorCode::HistoryPruned),
    }
}
