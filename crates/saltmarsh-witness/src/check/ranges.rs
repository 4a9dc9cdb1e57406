//! Compares verified range proofs with the ledger.

use super::queries::get_statement_heights;
use super::replay::Ledger;
use crate::event::{RangeSummary, RangeTarget};

/// Returns how `range`, the response of exchange `exchange_index`, contradicts `ledger`.
pub fn find_range_problem(
    ledger: &Ledger,
    exchange_index: usize,
    target: RangeTarget,
    range: &RangeSummary,
) -> Option<String> {
    let page = ledger.queries.pages.get(&exchange_index);
    if page.is_none_or(|page| page.compute_digest() != range.digest) {
        return Some(format!(
            "the receipts before {:?} differ from the ledger's",
            range.next_cursor
        ));
    }
    match target {
        RangeTarget::Feed { .. } => None,
        RangeTarget::Expiry { key, .. } => {
            let execution = ledger.executions.get(&key).filter(|_| range.is_expired)?;
            Some(format!(
                "the expired batch executed at height {}",
                execution.height
            ))
        }
        RangeTarget::Statement { account, .. } | RangeTarget::PastBalance { account, .. } => {
            let (opening, closing) = range.balances?;
            let expected = get_statement_heights(range.first_cursor.0, range.next_cursor)
                .map(|height| Some(ledger.queries.accounts.get(&(height, account)).copied()??.1));
            // The model has no balance inside a block.
            let is_equal = expected[0] == Some(opening)
                && (range.next_cursor.1 > 0 || expected[1] == Some(closing));
            (!is_equal).then(|| {
                format!("the balances {opening} and {closing} differ from the model's {expected:?}")
            })
        }
    }
}

/// Whether a validator at `height` may lack a certified checkpoint that ends the range of `target`.
pub fn may_lack_checkpoint(ledger: &Ledger, target: RangeTarget, height: u64) -> bool {
    let checkpoint_height = ledger
        .headers
        .get(height as usize)
        .map_or(0, |header| header.checkpoint_height);
    match target {
        RangeTarget::PastBalance { height, .. }
        | RangeTarget::Statement {
            from_height: height,
            ..
        } => checkpoint_height < height,
        RangeTarget::Feed { .. } | RangeTarget::Expiry { .. } => false,
    }
}
