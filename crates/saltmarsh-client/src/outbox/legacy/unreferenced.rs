//! The transfers without a reference that the participant settled before protocol version 3.
//!
//! Releases 0.1.0 and 0.2.0 sent such transfers for rows whose references they ignored, so each can be
//! the payment of any reference. They are read once from f + 1 validators, and then kept in a file.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::files::replace_private_file;
use saltmarsh_api::{Cursor, ErrorCode};
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    BatchId, Decode, DecodeError, Encode, Height, ParticipantId, ProtocolVersion, Reader, Transfer,
};
use tokio::time::{Instant, timeout_at};

use crate::outbox::anchor::Anchor;
use crate::outbox::database::run_blocking;
use crate::outbox::error::OutboxError;
use crate::outbox::payment::PaymentContent;
use crate::{Client, ClientError, Feed, FeedOptions};

/// The transfers with each payer, payee and amount.
pub type UnreferencedTransfers = HashMap<PaymentContent, Vec<UnreferencedTransfer>>;

/// A settled transfer without a reference from before protocol version 3.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UnreferencedTransfer {
    pub content: PaymentContent,
    pub batch_id: BatchId,
    pub timestamp_ms: u64,
}

impl UnreferencedTransfer {
    fn new(transfer: Transfer, batch_id: BatchId, timestamp_ms: u64) -> Self {
        let Transfer {
            payer,
            payee,
            amount,
            ..
        } = transfer;
        Self {
            content: PaymentContent {
                payer,
                payee,
                amount,
            },
            batch_id,
            timestamp_ms,
        }
    }
}

impl Encode for UnreferencedTransfer {
    fn encode(&self, output: &mut Vec<u8>) {
        let PaymentContent {
            payer,
            payee,
            amount,
        } = self.content;
        Transfer {
            payer,
            payee,
            amount,
            reference: None,
            options: Default::default(),
        }
        .encode(output);
        self.batch_id.encode(output);
        self.timestamp_ms.encode(output);
    }
}

impl Decode for UnreferencedTransfer {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self::new(reader.read()?, reader.read()?, reader.read()?))
    }
}

/// The format of release 0.4.0.
#[derive(Default)]
struct Cache {
    /// The last block that was read.
    height: Height,
    /// It is 0 if no block is missing, or if the user has accepted that.
    gap_end_ms: u64,
    transfers: Vec<UnreferencedTransfer>,
    /// A block of the chain that was read.
    anchor: Option<Anchor>,
}

impl Cache {
    /// The feed replaces a missing or damaged file.
    fn read_file(path: &Path) -> Option<Self> {
        let contents = bytes::Bytes::from(std::fs::read(path).ok()?);
        let mut reader = Reader::new(contents.clone());
        let checksum: u32 = reader.read().ok()?;
        let is_intact = checksum == crc32fast::hash(&contents[reader.offset()..]);
        let cache = Self {
            height: reader.read().ok()?,
            gap_end_ms: reader.read().ok()?,
            transfers: reader
                .read_list("transfer count", reader.remaining())
                .ok()?,
            anchor: reader.read().ok()?,
        };
        is_intact.then_some(cache)
    }

    fn index_transfers(self) -> UnreferencedTransfers {
        let mut index = UnreferencedTransfers::new();
        for transfer in self.transfers {
            index.entry(transfer.content).or_default().push(transfer);
        }
        index
    }

    fn write_file(&self, path: &Path) -> Result<(), OutboxError> {
        let mut contents = self.height.to_bytes();
        self.gap_end_ms.encode(&mut contents);
        write_list(&mut contents, &self.transfers);
        self.anchor.encode(&mut contents);
        let checksum = crc32fast::hash(&contents).to_bytes();
        Ok(replace_private_file(path, &[checksum, contents].concat())?)
    }
}

/// Returns the transfers of `signer`. `prefix` is the common path of the outbox's files.
///
/// # Errors
/// [`OutboxError::HistoryPruned`] if blocks above `accepted_height` are unavailable.
pub(super) async fn load_transfers(
    client: &Client,
    signer: ParticipantId,
    prefix: &Path,
    accepted_height: Height,
) -> Result<UnreferencedTransfers, OutboxError> {
    let chain = client.sync_transitions().await?;
    let upgrade = (chain.transitions().iter())
        .find(|item| item.next_validators.protocol_version() >= ProtocolVersion::V3)
        .ok_or(OutboxError::ProtocolTooOld)?;
    let header = &upgrade.finalization.header;
    let (height, anchor) = (header.height, Some(Anchor::from(header)));
    // Release 0.4.0 removed from its file each transfer for which the user had allowed a duplicate.
    let paths =
        ["legacy-transfers", "unreferenced"].map(|extension| prefix.with_extension(extension));
    let path = paths[0].clone();
    let [cache, old_cache] =
        run_blocking(move || Ok(paths.map(|path| Cache::read_file(&path).unwrap_or_default())))
            .await?;
    if cache.anchor == anchor {
        return Ok(cache.index_transfers());
    }
    let accepted_height = match (old_cache.anchor, old_cache.gap_end_ms) == (anchor, 0) {
        true => height,
        false => accepted_height,
    };
    let Scan {
        entries,
        gap_end,
        failure,
    } = read_entries(client, signer, height, accepted_height).await;
    if gap_end > accepted_height {
        return Err(match failure {
            Some(cause) => OutboxError::UnreferencedUnavailable { gap_end, cause },
            None => OutboxError::HistoryPruned { gap_end },
        });
    }
    let mut transfers = Vec::from_iter(entries.into_values());
    if gap_end > Height(0) {
        transfers.extend(old_cache.transfers);
    }
    let cache = Cache {
        height,
        gap_end_ms: 0,
        transfers,
        anchor,
    };
    if failure.is_some() {
        // The next process asks the missing validator again.
        return Ok(cache.index_transfers());
    }
    run_blocking(move || cache.write_file(&path).map(|()| cache.index_transfers())).await
}

type Entries = BTreeMap<Cursor, UnreferencedTransfer>;

struct Scan {
    entries: Entries,
    /// The last height that fewer than f + 1 validators have supplied, or 0.
    gap_end: Height,
    /// The error of a validator that can have blocks of the gap.
    failure: Option<ClientError>,
}

/// Reads the transfers up to `end_height`. Once no gap can exceed `accepted_height`, the remaining
/// validators get one read timeout.
async fn read_entries(
    client: &Client,
    signer: ParticipantId,
    end_height: Height,
    accepted_height: Height,
) -> Scan {
    let (members, mut validators) = (client.validator_set(), client.list_validators());
    validators.retain(|&validator| members.find_member(validator).is_some());
    let confirmation_count = client.get_confirmation_count();
    let open_feed = |client: &Client, cursor: Cursor, confirm_completeness| {
        client.open_internal_feed(FeedOptions {
            cursor: cursor.into(),
            participant: Some(signer),
            confirm_completeness,
            ..FeedOptions::default()
        })
    };
    let (cursor, mut entries) = (Cursor::from_height(Height(1)), Entries::new());
    let mut feed = open_feed(client, cursor, validators.len() >= confirmation_count);
    let Err(mut last_error) = scan_feed(&mut feed, signer, end_height, &mut entries).await else {
        return Scan {
            entries,
            gap_end: Height(0),
            failure: None,
        };
    };
    // A claim of pruning and an empty page can both be false, so each validator supplies all that it has.
    let mut scans = FuturesUnordered::from_iter(validators.iter().map(|&validator| {
        let feed = open_feed(&client.pin_validator(validator), feed.position(), false);
        scan_available_blocks(feed, signer, end_height)
    }));
    let (mut usable_count, mut gap_ends) = (validators.len(), Vec::new());
    let (timeout, mut gap_end, mut deadline) =
        (client.shared.options.read_timeout, end_height, None);
    while gap_end > Height(0) {
        let next_scan = match gap_end <= accepted_height {
            true => {
                timeout_at(
                    *deadline.get_or_insert(Instant::now() + timeout),
                    scans.next(),
                )
                .await
            }
            false => Ok(scans.next().await),
        };
        let Ok(Some((found, result))) = next_scan else {
            break;
        };
        entries.extend(found);
        match result {
            Ok(height) => gap_ends.push(height),
            Err(error) => {
                let is_refused = matches!(
                    error.code(),
                    Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden)
                );
                usable_count -= usize::from(is_refused);
                last_error = error;
            }
        }
        gap_ends.sort_unstable();
        gap_end = *gap_ends
            .get(usable_count.clamp(1, confirmation_count) - 1)
            .unwrap_or(&end_height);
    }
    let is_final = gap_end == Height(0) || gap_ends.len() >= usable_count.max(1);
    Scan {
        entries,
        gap_end,
        failure: (!is_final).then_some(last_error),
    }
}

/// Also returns the last height that the validator of `feed` has pruned, or 0.
async fn scan_available_blocks(
    mut feed: Feed,
    signer: ParticipantId,
    end_height: Height,
) -> (Entries, Result<Height, ClientError>) {
    let (mut entries, mut gap_end) = (Entries::new(), Height(0));
    let result = loop {
        match scan_feed(&mut feed, signer, end_height, &mut entries).await {
            Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                match feed.skip_pruned_blocks().await {
                    Ok(true) => gap_end = feed.position().height.previous().min(end_height),
                    result => break result.and(Err(error)),
                }
            }
            result => break result,
        }
    };
    (entries, result.map(|()| gap_end))
}

async fn scan_feed(
    feed: &mut Feed,
    signer: ParticipantId,
    end_height: Height,
    entries: &mut Entries,
) -> Result<(), ClientError> {
    while feed.position().height <= end_height {
        for entry in feed.next_final_page().await? {
            if entry.participant == signer
                && entry.reference.is_none()
                && entry.cursor.height <= end_height
            {
                let transfer = UnreferencedTransfer::new(
                    entry.to_transfer(),
                    entry.batch_id,
                    entry.timestamp_ms,
                );
                entries.insert(entry.cursor, transfer);
            }
        }
    }
    Ok(())
}
