//! The transfers without a reference that a participant made before protocol version 3.
//!
//! Releases 0.1.0 and 0.2.0 sent such transfers for rows whose references were absent or ignored. Only their
//! journals tell which rows those were, so a host that lacks a journal cannot rule any of them out.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::files::replace_private_file;
use saltmarsh_api::{Cursor, ErrorCode};
use saltmarsh_client::outbox::{Anchor, Outbox, Payment};
use saltmarsh_client::{Client, ClientError, Feed, FeedOptions, Participant};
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
    /// That block or a later one of its chain.
    anchor: Option<Anchor>,
    /// No transfer that all validators have pruned is later. It is 0 if none is pruned, or if the
    /// user has ruled those out.
    gap_end_ms: u64,
    transfers: Vec<OldTransfer>,
}

impl OldTransfers {
    fn read_file(&mut self) -> Result<()> {
        let contents = bytes::Bytes::from(std::fs::read(&self.path)?);
        let mut reader = Reader::new(contents.clone());
        let checksum: u32 = reader.read()?;
        ensure!(checksum == crc32fast::hash(&contents[reader.offset()..]));
        (self.height, self.gap_end_ms, self.transfers) = (
            reader.read()?,
            reader.read()?,
            reader.read_list("transfer count", reader.remaining())?,
        );
        self.anchor = reader.read()?;
        Ok(())
    }

    fn write_file(&self) -> Result<()> {
        let mut contents = self.height.to_bytes();
        self.gap_end_ms.encode(&mut contents);
        write_list(&mut contents, &self.transfers);
        self.anchor.encode(&mut contents);
        let checksum = crc32fast::hash(&contents).to_bytes();
        Ok(replace_private_file(
            &self.path,
            &[checksum, contents].concat(),
        )?)
    }

    /// Fails if a reference that is due at `time_ms` can have been ignored in a pruned block. With
    /// `accept_pruned_history`, those blocks no longer count, and it returns whether that is a change.
    fn check_gap(&mut self, time_ms: u64, accept_pruned_history: bool) -> Result<bool> {
        if self.gap_end_ms == 0 || time_ms > self.gap_end_ms {
            return Ok(false);
        }
        ensure!(
            accept_pruned_history,
            "the validators have pruned blocks in which release 0.1.0 or 0.2.0 may have made these payments from a file, without their references. \
             If those releases paid files, run `saltmarsh import-journals` on this host for their directories. Then pass --accept-pruned-history for this run. \
             It is needed again whenever the validators prune blocks before protocol version 3 that this host has not read"
        );
        self.gap_end_ms = 0;
        Ok(true)
    }

    fn can_exist(participant: &Participant) -> bool {
        let validators = participant.client().genesis().validator_set();
        validators.protocol_version() < ProtocolVersion::V3
    }

    /// Completes the cache from the feed.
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
        let upgrade_anchor = upgrade.map(|item| Anchor::from(&item.finalization.header));
        let is_on_chain = match cache.anchor {
            Some(anchor) => cache.anchor == upgrade_anchor || anchor.is_on_chain(client).await?,
            None => false,
        };
        if !is_on_chain {
            (cache.height, cache.gap_end_ms) = (Height(0), 0);
        }
        let is_current = upgrade.is_none() || cache.anchor == upgrade_anchor;
        if cache.height >= end_height && is_current {
            return Ok(cache);
        }
        let heights = cache.height.next()..=end_height;
        let (entries, is_complete) = read_entries(participant, heights).await?;
        if !is_complete {
            cache.gap_end_ms =
                upgrade.map_or(u64::MAX, |item| item.finalization.header.timestamp_ms);
        }
        // Pruned transfers can be below the reversed blocks, so only a complete scan replaces them.
        if !is_on_chain && is_complete {
            cache.transfers.clear();
        }
        cache.transfers.extend(entries.into_values());
        cache.height = end_height;
        cache.anchor = upgrade_anchor.or_else(|| Anchor::from_client(client));
        cache.write_file().map(|()| cache)
    }
}

type Entries = BTreeMap<Cursor, OldTransfer>;

/// Returns the participant's transfers without a reference in `heights`, and whether any validator
/// retains all those blocks.
async fn read_entries(
    participant: &Participant,
    heights: RangeInclusive<Height>,
) -> Result<(Entries, bool)> {
    let (client, id) = (participant.client(), participant.id());
    let progress_bar = start_progress_bar("reading old transfers", heights.end().0, "blocks");
    let (members, mut validators) = (client.validator_set(), client.list_validators());
    validators.retain(|&validator| members.find_member(validator).is_some());
    let confirmation_count = client.get_confirmation_count();
    let open_feed = |client: &Client, cursor, confirm_completeness| {
        client.open_feed(FeedOptions {
            cursor,
            participant: Some(id),
            confirm_completeness,
            ..FeedOptions::default()
        })
    };
    let scan_feed = async |feed: &mut Feed, entries: &mut Entries| {
        while feed.cursor().height <= *heights.end() {
            progress_bar.set_position(feed.cursor().height.0);
            for entry in feed.next_final_page().await? {
                if entry.participant == id
                    && entry.reference.is_none()
                    && heights.contains(&entry.cursor.height)
                {
                    let old = OldTransfer {
                        transfer: entry.to_transfer(),
                        batch_id: entry.batch_id,
                        timestamp_ms: entry.timestamp_ms,
                    };
                    entries.insert(entry.cursor, old);
                }
            }
        }
        Ok::<_, ClientError>(())
    };
    let (cursor, mut entries) = (Cursor::from_height(*heights.start()), Entries::new());
    let mut feed = open_feed(client, cursor, validators.len() >= confirmation_count);
    let Err(mut last_error) = scan_feed(&mut feed, &mut entries).await else {
        return Ok((entries, true));
    };
    // A claim of pruning and an empty page can both be false, so each validator supplies all that it has.
    let scan_validator = async |validator| {
        let mut feed = open_feed(&client.pin_validator(validator), feed.cursor(), false);
        let (mut entries, mut is_complete) = (Entries::new(), true);
        let result = loop {
            match scan_feed(&mut feed, &mut entries).await {
                Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                    is_complete = false;
                    match feed.skip_pruned_blocks().await {
                        Ok(true) => {}
                        result => break result.and(Err(error)),
                    }
                }
                result => break result,
            }
        };
        (entries, result.map(|()| is_complete))
    };
    let mut scans = FuturesUnordered::from_iter(validators.iter().map(|&id| scan_validator(id)));
    let (mut usable_count, mut finished_count, mut complete_count) = (validators.len(), 0, 0);
    while complete_count < confirmation_count
        && let Some((found, result)) = scans.next().await
    {
        entries.extend(found);
        match result {
            Ok(is_complete) => {
                finished_count += 1;
                complete_count += usize::from(is_complete);
            }
            Err(error) => {
                let code = error.code();
                usable_count -= usize::from(matches!(
                    code,
                    Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden)
                ));
                last_error = error;
            }
        }
    }
    if finished_count < usable_count.clamp(1, confirmation_count) {
        return Err(last_error.into());
    }
    if complete_count == 0 && finished_count < usable_count {
        return Err(anyhow::Error::from(last_error).context(
            "a validator that does not answer may be the only one that has the transfers from before protocol version 3; run again when it answers, or omit its endpoint",
        ));
    }
    Ok((entries, complete_count > 0))
}

impl Rows<'_> {
    /// Must precede the admission of a file, which holds the lock of the history.
    pub async fn load_old_transfers(&mut self) -> Result<()> {
        if self.count_sent_rows() < self.states.len() {
            self.old_transfers = OldTransfers::load(self.participant).await?;
        }
        Ok(())
    }

    /// Applies [`OldTransfers::check_gap`] to the unpaid rows with references.
    pub fn check_pruned_transfers(&mut self) -> Result<()> {
        let (file, cache) = (self.file, &mut self.old_transfers);
        let indexes = (0..self.states.len()).filter(|&index| {
            self.states[index].can_be_sent() && file.transfers[index].reference.is_some()
        });
        let times_ms = indexes.map(|index| file.execution_times[index].earliest_ms);
        if let Some(time_ms) = times_ms.min()
            && cache.check_gap(time_ms, self.accept_pruned_history)?
            && !self.arguments.check
        {
            cache.write_file()?;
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

/// Before protocol version 3, extends the cache to the block of a new payment. Otherwise the pruning
/// of that block would leave a gap in the cache, although the payment record has none.
pub async fn update_old_transfers(participant: &Participant) {
    if participant.client().validator_set().protocol_version() < ProtocolVersion::V3 {
        // The next payment repeats the scan, and reports its error.
        let _ = OldTransfers::load(participant).await;
    }
}

/// Like [`Rows::check_pruned_transfers`] and [`Rows::check_old_transfers`], for a single `payment`. Only
/// an imported journal accounts for a batch, because the record lacks the references of the others.
pub async fn check_old_transfer(
    outbox: &Outbox,
    participant: &Participant,
    payment: Payment,
    allow_duplicate: bool,
    accept_pruned_history: bool,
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
    if cache.check_gap(0, accept_pruned_history)? {
        cache.write_file()?;
    }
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
