//! The transfers without a reference that a participant made before protocol version 3.
//!
//! Releases 0.1.0 and 0.2.0 sent such transfers for rows whose references were absent or ignored. Only their
//! journals tell which rows those were, so a host that lacks a journal cannot rule any of them out.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use saltmarsh_api::files::replace_private_file;
use saltmarsh_api::{Cursor, ErrorCode};
use saltmarsh_client::outbox::{Outbox, Payment};
use saltmarsh_client::{ClientError, FeedOptions, Participant};
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    BatchId, Encode, Height, ProtocolVersion, Reader, Transfer, impl_struct_codec,
};

use super::build_error_reporter;
use super::file::remove_reference;
use super::history::{EarlierFile, History, find_state_path};
use super::lookup::Rows;
use super::manifest::Claim;
use crate::output::{format_timestamp, start_progress_bar};

struct OldTransfer {
    transfer: Transfer,
    batch_id: BatchId,
    timestamp_ms: u64,
}

impl_struct_codec!(OldTransfer {
    transfer,
    batch_id,
    timestamp_ms
});

/// A cache of the feed in the state directory, without the transfers that the user has ruled out.
#[derive(Default)]
pub struct OldTransfers {
    path: PathBuf,
    /// The last block that was read.
    height: Height,
    transfers: Vec<OldTransfer>,
}

impl OldTransfers {
    fn read_file(&mut self) -> Result<()> {
        let contents = bytes::Bytes::from(std::fs::read(&self.path)?);
        let mut reader = Reader::new(contents.clone());
        let checksum: u32 = reader.read()?;
        ensure!(checksum == crc32fast::hash(&contents[reader.offset()..]));
        (self.height, self.transfers) = (
            reader.read()?,
            reader.read_list("transfer count", reader.remaining())?,
        );
        Ok(())
    }

    fn write_file(&self) -> Result<()> {
        let mut contents = self.height.to_bytes();
        write_list(&mut contents, &self.transfers);
        let checksum = crc32fast::hash(&contents).to_bytes();
        Ok(replace_private_file(
            &self.path,
            &[checksum, contents].concat(),
        )?)
    }

    fn can_exist(participant: &Participant) -> bool {
        let validators = participant.client().genesis().validator_set();
        validators.protocol_version() < ProtocolVersion::V3
    }

    /// Completes the cache from the feed. Pruned blocks are skipped, since the outbox reports them.
    async fn load(participant: &Participant) -> Result<Self> {
        let (client, mut cache) = (participant.client(), Self::default());
        if !Self::can_exist(participant) {
            return Ok(cache);
        }
        cache.path = find_state_path(participant, "unreferenced")?;
        // The feed replaces a missing or damaged file.
        let _ = cache.read_file();
        let chain = client.sync_transitions().await?;
        let mut transitions = chain.transitions().iter();
        let upgrade =
            transitions.find(|item| item.next_validators.protocol_version() >= ProtocolVersion::V3);
        let end_height =
            upgrade.map_or(client.min_height(), |item| item.finalization.header.height);
        if cache.height >= end_height {
            return Ok(cache);
        }
        let is_pruned = |error: &ClientError| error.code() == Some(ErrorCode::HistoryPruned);
        let open_feed = |cursor| {
            client.open_feed(FeedOptions {
                cursor,
                participant: Some(participant.id()),
                ..FeedOptions::default()
            })
        };
        let progress_bar = start_progress_bar("reading old transfers", end_height.0, "blocks");
        let mut feed = open_feed(Cursor::from_height(cache.height.next()));
        while feed.cursor().height <= end_height {
            progress_bar.set_position(feed.cursor().height.0);
            let mut result = feed.next_page(false).await;
            if result.as_ref().is_err_and(is_pruned) {
                // The claim can be false, so blocks are skipped only if no validator serves them.
                let mut single_feed = open_feed(feed.cursor()).allow_omissions();
                result = single_feed.next_page(false).await;
                if result.is_ok() {
                    feed = open_feed(single_feed.cursor());
                }
            }
            let entries = match result {
                Err(error) if is_pruned(&error) => {
                    if !feed.skip_pruned_blocks().await? {
                        return Err(error.into());
                    }
                    continue;
                }
                result => result?,
            };
            for entry in entries {
                if entry.participant == participant.id()
                    && entry.reference.is_none()
                    && entry.cursor.height <= end_height
                {
                    cache.transfers.push(OldTransfer {
                        transfer: entry.to_transfer(),
                        batch_id: entry.batch_id,
                        timestamp_ms: entry.timestamp_ms,
                    });
                }
            }
        }
        cache.height = end_height;
        cache.write_file().map(|()| cache)
    }
}

impl Rows<'_> {
    /// Must precede the admission of a file, which holds the lock of the history.
    pub async fn load_old_transfers(&mut self) -> Result<()> {
        if self.count_sent_rows() < self.states.len() {
            self.old_transfers = OldTransfers::load(self.participant).await?;
        }
        Ok(())
    }

    /// Fails if an unpaid row can be an old transfer whose journal is unknown.
    /// With `--allow-duplicate`, those transfers no longer count, also for later files.
    pub fn check_old_transfers(&mut self, history: &History) -> Result<()> {
        let (file, cache) = (self.file, &mut self.old_transfers);
        if cache.transfers.is_empty() {
            return Ok(());
        }
        // By content: the date and index of the earliest row.
        let mut rows = HashMap::new();
        for (index, transfer) in file.transfers.iter().enumerate() {
            if self.states[index].can_be_sent() {
                let row = (file.execution_times[index].earliest_ms, index);
                let earliest_row = rows.entry(remove_reference(transfer)).or_insert(row);
                *earliest_row = row.min(*earliest_row);
            }
        }
        let find_row = |old: &OldTransfer| {
            let &(time_ms, index) = rows.get(&old.transfer)?;
            (time_ms <= old.timestamp_ms).then_some(index)
        };
        let matches = cache.transfers.iter().filter(|old| find_row(old).is_some());
        let mut batch_ids: HashSet<_> = matches.map(|old| old.batch_id).collect();
        remove_known_batches(&mut batch_ids, history.files.values());
        if batch_ids.is_empty() {
            return Ok(());
        }
        let find_duplicate =
            |old: &OldTransfer| find_row(old).filter(|_| batch_ids.contains(&old.batch_id));
        if self.arguments.allow_duplicate {
            cache.transfers.retain(|old| find_duplicate(old).is_none());
            return if self.arguments.check {
                Ok(())
            } else {
                cache.write_file()
            };
        }
        let duplicates = cache
            .transfers
            .iter()
            .filter_map(|old| Some((find_duplicate(old)?, old)));
        let (duplicates, mut report_error) =
            (BTreeMap::from_iter(duplicates), build_error_reporter());
        for (&index, old) in &duplicates {
            let (batch_id, time) = (old.batch_id, format_timestamp(old.timestamp_ms));
            report_error(
                file.line_numbers[index],
                anyhow!(
                    "batch {batch_id} had this payer, payee and amount without a reference, at {time}"
                ),
            );
        }
        ensure!(
            duplicates.is_empty(),
            "release 0.1.0 or 0.2.0 may have paid {} rows without references. Run `saltmarsh import-journals` on this host for the directories of its payment files. If the rows are new payments, pass --allow-duplicate once",
            duplicates.len()
        );
        Ok(())
    }
}

/// Removes the batches that the journals of `files` account for.
fn remove_known_batches<'a>(
    batch_ids: &mut HashSet<BatchId>,
    files: impl Iterator<Item = &'a EarlierFile>,
) {
    for earlier in files {
        if batch_ids.is_empty() {
            return;
        }
        // A damaged journal accounts for no batch.
        let _ = earlier.visit_rows(|row| {
            if let Claim::Position(batch_id, _) = row.claim
                && earlier.entry.instruction.is_generated(row.reference)
            {
                batch_ids.remove(&batch_id);
            }
        });
    }
}

/// Like [`Rows::check_old_transfers`], for a single `payment`. Only an imported journal accounts for
/// a batch, because the record lacks the references of the others.
pub async fn check_old_transfer(
    outbox: &Outbox,
    participant: &Participant,
    payment: Payment,
    allow_duplicate: bool,
) -> Result<()> {
    if !OldTransfers::can_exist(participant)
        || outbox.has_recorded_payment(payment.reference).await?
    {
        return Ok(());
    }
    let found = outbox.find_payments(&[payment.reference]).await?[0];
    if found.is_some_and(|found| found.receipt.outcome.is_settled()) {
        return Ok(());
    }
    let (mut cache, content) = (
        OldTransfers::load(participant).await?,
        remove_reference(&payment.into()),
    );
    let matches = cache.transfers.iter().filter(|old| old.transfer == content);
    let mut batch_ids: HashSet<_> = matches.map(|old| old.batch_id).collect();
    if batch_ids.is_empty() {
        return Ok(());
    }
    let history =
        History::load_directory(&find_state_path(participant, "files")?, None, participant)?;
    let is_imported =
        |file: &&EarlierFile| file.is_in_searched_directory && file.get_detail_names().is_some();
    remove_known_batches(&mut batch_ids, history.files.values().filter(is_imported));
    let is_duplicate =
        |old: &OldTransfer| old.transfer == content && batch_ids.contains(&old.batch_id);
    let Some(old) = cache.transfers.iter().rfind(|old| is_duplicate(old)) else {
        return Ok(());
    };
    ensure!(
        allow_duplicate,
        "batch {} had this payer, payee and amount without a reference, at {}, so release 0.1.0 or 0.2.0 may have paid this reference from a file. Run `saltmarsh import-journals` on this host for the directories of its payment files. If this is a new payment, pass --allow-duplicate once",
        old.batch_id,
        format_timestamp(old.timestamp_ms)
    );
    cache.transfers.retain(|old| !is_duplicate(old));
    cache.write_file()
}
