//! Detects that a chain which a quorum has finalized contradicts the stored one.
//!
//! That requires more than f faulty validators, or a coordinated restart that accepted data loss.

use std::fmt;
use std::sync::Arc;

use saltmarsh_consensus::TermLayout;
use saltmarsh_storage::{BlockStore, MIN_RESTART_GAP_TERMS};
use saltmarsh_types::{Digest, Finalization, Genesis, Header, Height};

use crate::EngineError;

/// Without a restart, the mean duration of the terms between two blocks is longer than this.
const MIN_MEAN_TERM_MS: u64 = 10;

/// The evidence of two final blocks at one height.
#[derive(Debug)]
pub struct Fork {
    pub height: Height,
    pub stored_digest: Digest,
    pub other_digest: Digest,
    /// The highest finalization that this validator holds.
    pub stored_finalization: Option<Arc<Finalization>>,
    /// A verified finalization of the other chain, if one is at hand.
    pub other_finalization: Option<Arc<Finalization>>,
}

impl fmt::Display for Fork {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the chain has forked: at height {}, this validator stored block {}, but a quorum \
             finalized block {}",
            self.height, self.stored_digest, self.other_digest
        )
    }
}

/// Checks the consecutive, final `headers` against `block_store`. The digests at both
/// ends cover those between them.
pub(crate) fn check_headers(
    block_store: &BlockStore,
    headers: &[&Header],
    other_finalization: Option<&Arc<Finalization>>,
) -> Result<(), EngineError> {
    let tip_height = block_store.get_tip().height;
    let parent = headers.first().filter(|first| first.height > Height(0));
    let parent = parent.map(|first| (first.height.previous(), first.parent));
    let highest = headers.iter().rfind(|header| header.height <= tip_height);
    let highest = highest.map(|header| (header.height, header.compute_digest()));
    for (height, other_digest) in parent.into_iter().chain(highest) {
        let stored = block_store.get_header(height)?.into_option();
        let stored_digest = stored.map_or(other_digest, |header| header.compute_digest());
        if stored_digest != other_digest {
            return Err(EngineError::Forked(Box::new(Fork {
                height,
                stored_digest,
                other_digest,
                stored_finalization: block_store.get_latest_finalization(),
                other_finalization: other_finalization.cloned(),
            })));
        }
    }
    Ok(())
}

/// Whether a restart with data loss can lie between the certified `lower` and the higher, final
/// `higher`. `false` does not prove that `lower` is an ancestor: release 0.3.0 skips too few terms.
///
/// Such a restart skips to the term whose number is the milliseconds since `genesis` (R6), and
/// follows every block that it reverses. The rate of terms covers a block time that was ahead.
pub(crate) fn may_be_reversed(
    genesis: &Genesis,
    layout: TermLayout,
    lower: &Header,
    higher: &Header,
) -> bool {
    let [lower_term, higher_term] = [lower, higher].map(|header| layout.get_term(header.view).0);
    let term_count = higher_term.saturating_sub(lower_term);
    let count_ms = |start_ms, header: &Header| header.timestamp_ms.saturating_sub(start_ms);
    // After `--above-view`, `lower_term` can exceed `age_ms` too, which shows no further restart.
    let age_ms = count_ms(genesis.fields().timestamp_ms, lower);
    let has_skipped_terms = (lower_term..=higher_term).contains(&age_ms)
        || term_count >= count_ms(lower.timestamp_ms, higher) / MIN_MEAN_TERM_MS;
    higher.view <= lower.view || (term_count >= MIN_RESTART_GAP_TERMS && has_skipped_terms)
}

#[cfg(test)]
mod tests {
    use saltmarsh_consensus::Term;
    use saltmarsh_types::testing::{TestConfig, TestNetwork};

    use super::*;

    #[test]
    fn terms_after_a_restart_with_above_view_show_only_a_further_restart() {
        let genesis = TestNetwork::new(&TestConfig::default()).genesis;
        let layout = TermLayout::new(genesis.validator_set());
        let build_header = |age_ms: u64, term| Header {
            timestamp_ms: genesis.fields().timestamp_ms + age_ms,
            view: layout.get_first_view(Term(term)),
            ..Header::default()
        };
        let (age_ms, hour_ms) = (86_400_000, 3_600_000);
        let lower = build_header(age_ms, 3 * age_ms);
        // The terms of an hour, and those that a further `--above-view` skips.
        for (term_count, expected) in [(200, false), (age_ms + hour_ms, true)] {
            let higher = build_header(age_ms + hour_ms, 3 * age_ms + term_count);
            assert_eq!(may_be_reversed(&genesis, layout, &lower, &higher), expected);
        }
    }
}
