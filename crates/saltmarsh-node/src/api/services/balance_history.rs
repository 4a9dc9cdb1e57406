//! Balances at past heights, derived from the nearest known balance: the latest state, genesis, an
//! archived snapshot or an earlier result. Whole index windows cost one lookup each; the rest is read
//! from blocks.

use std::ops::{Range, RangeInclusive};

use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_ledger::SnapshotManifest;
use saltmarsh_storage::{ArchivedSnapshot, IndexWindow, ObjectStore};
use saltmarsh_types::{AccountId, Decode, ExecutedBlock, Genesis, Height, list_balance_changes};

use super::history::ChainReader;
use super::scan::{BlockScan, list_entries};
use crate::api::error::{ApiError, ApiResult};
use crate::api::state::balance_cache::KnownBalance;

/// The work limit of one search, checked between windows: about 3,000 full blocks, or ten months of
/// indexed history.
const MAX_SEARCH_BYTES: u64 = 512 << 20;
/// A shorter search in the archive takes fewer requests than reading a snapshot.
const MIN_SNAPSHOT_DISTANCE_BLOCKS: u64 = IndexWindow::BLOCK_COUNT;

/// Returns the balance of `account` before `height`, which is at most 1 above that of `reader`.
/// `latest_balance` is that at the height of `reader`.
pub async fn find_balance(
    reader: &ChainReader,
    account: AccountId,
    latest_balance: u64,
    height: Height,
) -> ApiResult<u64> {
    let mut known = find_nearest_balance(reader, account, latest_balance, height);
    let mut scanned_bytes = 0;
    while known.height != height && scanned_bytes < MAX_SEARCH_BYTES {
        if known.height < height {
            let end = IndexWindow::from_height(known.height)
                .heights()
                .end
                .min(height);
            let change =
                sum_changes(reader, account, known.height..end, &mut scanned_bytes).await?;
            (known.height, known.balance) = (end, known.balance.wrapping_add(change));
        } else {
            let start = IndexWindow::from_height(known.height.previous())
                .heights()
                .start
                .max(height);
            let change =
                sum_changes(reader, account, start..known.height, &mut scanned_bytes).await?;
            (known.height, known.balance) = (start, known.balance.wrapping_sub(change));
        }
        tokio::task::yield_now().await;
    }
    reader.context.api.balance_cache.insert_balance(known);
    if known.height != height {
        let message = format!(
            "the search for the balance at height {height} reached its work limit of {MAX_SEARCH_BYTES} bytes at height {}; repeat the request to continue it",
            known.height
        );
        return Err(ApiError::new(ErrorCode::HistoryUnavailable, message));
    }
    Ok(known.balance)
}

/// Prefers a balance that no pruned or missing block separates from `height`, and among those one
/// that needs no archive.
fn find_nearest_balance(
    reader: &ChainReader,
    account: AccountId,
    latest_balance: u64,
    height: Height,
) -> KnownBalance {
    let state = reader.state();
    let latest = KnownBalance {
        account,
        height: state.height().next(),
        balance: latest_balance,
    };
    let genesis = KnownBalance {
        account,
        height: Height(0),
        balance: get_genesis_balance(state.genesis(), account),
    };
    let find_heights = |ranges: Vec<RangeInclusive<Height>>| {
        let mut ranges = ranges
            .iter()
            .map(|range| *range.start()..=range.end().next());
        ranges
            .find(|range| range.contains(&height))
            .unwrap_or(height..=height)
    };
    let reachable_heights = find_heights(reader.block_store().list_available_ranges());
    let local_heights = find_heights(reader.block_store().list_stored_ranges(false));
    let cache = reader.context.api.balance_cache.list_balances(account);
    let cached = cache.iter().filter(|known| known.height <= latest.height);
    let get_cost = |known_height: Height| {
        (
            !reachable_heights.contains(&known_height),
            !local_heights.contains(&known_height),
            known_height.0.abs_diff(height.0),
        )
    };
    let nearest = *[&latest, &genesis]
        .into_iter()
        .chain(cached)
        .min_by_key(|known| get_cost(known.height))
        .expect("there are at least two candidates");
    let archive = reader.context.api.archive.as_ref().filter(|_| {
        reader.block_store().is_only_archived(height)
            && get_cost(nearest.height) > (false, true, MIN_SNAPSHOT_DISTANCE_BLOCKS)
    });
    let archived = archive.and_then(|archive| {
        let is_useful = |height| get_cost(height) < get_cost(nearest.height);
        read_archived_balance(reader, &**archive, account, height, is_useful)
            .inspect_err(|error| archive.log_failure(error))
            .ok()?
    });
    archived.unwrap_or(nearest)
}

/// Returns the balance in the archived snapshot near `height`, if that balance's height `is_useful`.
fn read_archived_balance(
    reader: &ChainReader,
    archive: &dyn ObjectStore,
    account: AccountId,
    height: Height,
    is_useful: impl Fn(Height) -> bool,
) -> Result<Option<KnownBalance>, Box<dyn std::error::Error>> {
    let history = reader.block_store().restart_history();
    let snapshot = ArchivedSnapshot::find(archive, &history, height)?;
    let Some(snapshot) = snapshot.filter(|snapshot| is_useful(snapshot.height().next())) else {
        return Ok(None);
    };
    let header = reader
        .block_store()
        .find_state_root_header(snapshot.height())?;
    let Some(header) = header.into_option() else {
        return Ok(None);
    };
    let manifest = SnapshotManifest::from_bytes(snapshot.read_manifest()?)?;
    manifest.verify(snapshot.height(), &header.state_root)?;
    let balance = match manifest.find_account_chunk(account) {
        Ok(index) => {
            let chunk = snapshot.read_chunk(index as u32)?;
            manifest.build_account_path(account, chunk)?.record.balance
        }
        // The account was opened later.
        Err(_) => 0,
    };
    tracing::debug!(
        height = snapshot.height().0,
        "read a balance from an archived snapshot"
    );
    Ok(Some(KnownBalance {
        account,
        height: snapshot.height().next(),
        balance,
    }))
}

/// Returns 0 for an account that was opened after genesis.
fn get_genesis_balance(genesis: &Genesis, account: AccountId) -> u64 {
    let mut end_account = 0;
    let range = genesis.fields().accounts.iter().find(|range| {
        end_account += range.account_count;
        account.0 < end_account
    });
    range.map_or(0, |range| range.initial_balance)
}

/// Returns the net change, modulo 2^64, over `heights`, which are within one window.
async fn sum_changes(
    reader: &ChainReader,
    account: AccountId,
    heights: Range<Height>,
    scanned_bytes: &mut u64,
) -> ApiResult<u64> {
    let window = IndexWindow::from_height(heights.start);
    let mut scan = BlockScan::new(reader, Some(account), heights.clone());
    let mut net_change = 0_u64;
    if heights == window.heights()
        && let Some(activity) = scan.find_activity(window)
    {
        net_change = activity.net_change;
    } else {
        while let Some(block) = scan.read_next_block(u64::MAX).await? {
            net_change = block
                .list_batches()
                .flat_map(|executed| {
                    list_balance_changes(executed.batch.content(), executed.outcomes)
                })
                .filter(|change| change.account == account)
                .fold(net_change, |sum, change| {
                    sum.wrapping_add(change.get_net_change())
                });
        }
    }
    *scanned_bytes += scan.scanned_bytes();
    Ok(net_change)
}

pub fn list_settled_entries(
    block: &ExecutedBlock,
    account: AccountId,
) -> impl Iterator<Item = FeedEntry> {
    list_entries(block, move |_, transfer, outcome| {
        (transfer.payer == account || transfer.payee == account) && outcome.is_settled()
    })
}
