//! The one chain to which a client belongs: its restart records, and the highest block that the client
//! has accepted.
//!
//! Every accepted block is an ancestor of that tip, so all that the client has cached or returned is
//! valid while the tip is. Once the tip is reversed, the client fails for good, and repairs nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use saltmarsh_types::{Digest, Header, Height, Incarnation, RestartHistory, VerifiedFinalization};
use tokio::sync::SetOnce;

use crate::ClientError;

/// How a certified block relates to the tip.
#[derive(Debug)]
pub(crate) enum Relation {
    Accepted,
    /// The chain of the tip lacks the block, which is not the later one.
    Excluded,
    /// A restart can lie between the block and this tip.
    Unlinked(Arc<VerifiedFinalization>),
}

struct State {
    /// The records of the chain of `tip`. They lack a restart that reverses it, so that no position
    /// from this client gets the tag of the next chain.
    history: Arc<RestartHistory>,
    /// The longest verified history.
    latest_history: Arc<RestartHistory>,
    /// That of `history`, whose hash each response would otherwise need.
    incarnation: Incarnation,
    tip: Option<Arc<VerifiedFinalization>>,
}

pub(crate) struct Binding {
    state: Mutex<State>,
    /// A restart block is later than every block that it reverses by more than this.
    min_restart_gap_ms: u64,
    /// The highest height that a server of the current incarnation has stated. It stands for the tip
    /// of a client that verifies no certificates.
    unverified_height: AtomicU64,
    replaced_height: SetOnce<Height>,
}

/// Whether `history` shows that the certified `header` is not in the current chain.
pub(crate) fn is_reversed(history: &RestartHistory, header: &Header) -> bool {
    history.find_record_at(header.height).is_some_and(|record| {
        match header.height == record.height {
            true => header.compute_digest() != record.block_digest,
            false => header.epoch < record.epoch || header.view < record.view,
        }
    })
}

impl Binding {
    pub fn new(min_restart_gap_ms: u64) -> Self {
        Self {
            state: Mutex::new(State {
                history: Arc::default(),
                latest_history: Arc::default(),
                incarnation: Incarnation::FIRST,
                tip: None,
            }),
            min_restart_gap_ms,
            unverified_height: AtomicU64::new(0),
            replaced_height: SetOnce::new(),
        }
    }

    pub fn get_history(&self) -> Arc<RestartHistory> {
        self.state.lock().history.clone()
    }

    pub fn get_latest_history(&self) -> Arc<RestartHistory> {
        self.state.lock().latest_history.clone()
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.state.lock().incarnation
    }

    pub fn get_tip(&self) -> Option<Arc<VerifiedFinalization>> {
        self.state.lock().tip.clone()
    }

    /// Fails with [`ClientError::ChainReplaced`] once a block that the client has accepted is reversed.
    pub fn check_chain(&self) -> Result<(), ClientError> {
        let height = self.replaced_height.get();
        height.map_or(Ok(()), |&height| Err(ClientError::ChainReplaced(height)))
    }

    pub async fn wait_for_replacement(&self) -> ClientError {
        ClientError::ChainReplaced(*self.replaced_height.wait().await)
    }

    /// Records that the current chain lacks the accepted block at `height`, and returns the error.
    pub fn mark_replaced(&self, height: Height) -> ClientError {
        let _ = self.replaced_height.set(height);
        ClientError::ChainReplaced(height)
    }

    pub fn record_unverified_height(&self, height: Height) {
        (self.unverified_height).fetch_max(height.0, Ordering::Relaxed);
    }

    /// Adopts the verified `history` if it extends the known one, and returns whether it does.
    pub fn add_history(&self, history: &RestartHistory) -> bool {
        let mut state = self.state.lock();
        if !history.extends(&state.latest_history) {
            return false;
        }
        if let Some(tip) = &state.tip
            && is_reversed(history, tip.header())
        {
            self.mark_replaced(tip.header().height);
        }
        let unverified_height = Height(self.unverified_height.load(Ordering::Relaxed));
        // A retroactive record describes a restart that the servers had already made.
        let mut new_records = history.records()[state.history.records().len()..].iter();
        if new_records.any(|record| !record.is_retroactive && record.height <= unverified_height) {
            self.mark_replaced(unverified_height);
        }
        state.latest_history = Arc::new(history.clone());
        if self.check_chain().is_ok() {
            state.history = state.latest_history.clone();
            state.incarnation = history.get_incarnation();
        }
        true
    }

    /// Accepts `certified` if it is on the chain of the tip. The caller has established that no
    /// unknown restart has reversed the later of the two, and that `certified` is on the chain of the
    /// block with `linked_digest`.
    pub fn add_block(
        &self,
        certified: &Arc<VerifiedFinalization>,
        linked_digest: Option<Digest>,
    ) -> Result<Relation, ClientError> {
        let (mut state, header) = (self.state.lock(), certified.header());
        self.check_chain()?;
        if is_reversed(&state.history, header) {
            return Ok(Relation::Excluded);
        }
        if let Some(tip) = &state.tip {
            let (height, timestamp_ms) = (tip.header().height, tip.header().timestamp_ms);
            // Block time never decreases along one chain.
            if header.height <= height && header.timestamp_ms > timestamp_ms {
                return Err(self.mark_replaced(height));
            }
            if (header.height > height && header.timestamp_ms < timestamp_ms)
                || (header.height == height && certified.digest() != tip.digest())
            {
                return Ok(Relation::Excluded);
            }
            if header.timestamp_ms.abs_diff(timestamp_ms) > self.min_restart_gap_ms
                && linked_digest != Some(tip.digest())
            {
                return Ok(Relation::Unlinked(tip.clone()));
            }
            if header.height <= height {
                return Ok(Relation::Accepted);
            }
        }
        state.tip = Some(certified.clone());
        Ok(Relation::Accepted)
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::View;
    use saltmarsh_types::testing::{
        TestChain, TestConfig, TestNetwork, build_restart_record, certify_restart,
    };

    use super::*;

    const GAP_MS: u64 = 60_000;

    fn build_header(height: u64, view: u64) -> Header {
        Header {
            height: Height(height),
            view: View(view),
            ..Header::default()
        }
    }

    fn build_history(height: u64) -> RestartHistory {
        let (genesis, empty) = (
            TestNetwork::new(&TestConfig::default()).genesis,
            RestartHistory::default(),
        );
        let record = build_restart_record(&empty, &build_header(height, 100));
        certify_restart(&empty, record, genesis.validator_set())
    }

    /// Returns the last block of a chain whose blocks have `timestamps_ms`.
    fn certify_chain(timestamps_ms: &[u64]) -> Arc<VerifiedFinalization> {
        let mut chain = TestChain::new(&TestNetwork::new(&TestConfig::default()).genesis);
        for &timestamp_ms in timestamps_ms {
            chain.append_block_with(vec![], vec![], |header| header.timestamp_ms = timestamp_ms);
        }
        let finalization = chain.certify_block(timestamps_ms.len() as u64);
        Arc::new(VerifiedFinalization::new_batched(&finalization, chain.validators()).unwrap())
    }

    #[test]
    fn a_block_from_the_restart_height_on_with_an_earlier_view_is_reversed() {
        let history = build_history(5);
        for (height, view, expected) in [
            (4, 4, false),
            (5, 5, true),
            (5, 100, false),
            (6, 6, true),
            (6, 101, false),
        ] {
            let header = build_header(height, view);
            assert_eq!(is_reversed(&history, &header), expected, "{height} {view}");
        }
    }

    #[test]
    fn restart_replaces_the_chain_exactly_if_it_reverses_the_tip() {
        let replaced = Err(ClientError::ChainReplaced(Height(2)));
        for (restart_height, expected) in [(2, replaced), (3, Ok(()))] {
            let (verified, unverified) = (Binding::new(GAP_MS), Binding::new(GAP_MS));
            verified.add_block(&certify_chain(&[1, 2]), None).unwrap();
            unverified.record_unverified_height(Height(2));
            for binding in [verified, unverified] {
                assert!(binding.add_history(&build_history(restart_height)));
                assert!(!binding.add_history(&RestartHistory::default()));
                assert_eq!(binding.check_chain(), expected);
                assert_eq!(
                    binding.get_history().records().len(),
                    usize::from(expected.is_ok())
                );
            }
        }
    }

    #[test]
    fn accepts_only_blocks_of_the_chain_of_the_tip() {
        let tip = certify_chain(&[1, 100_000]);
        let add_block = |timestamps_ms: &[u64], linked_digest| {
            let binding = Binding::new(GAP_MS);
            binding.add_block(&tip, None).unwrap();
            binding.add_block(&certify_chain(timestamps_ms), linked_digest)
        };
        for timestamps_ms in [&[40_000][..], &[1, 100_000], &[1, 100_000, 160_000]] {
            let result = add_block(timestamps_ms, None);
            assert!(matches!(result, Ok(Relation::Accepted)), "{result:?}");
        }
        for timestamps_ms in [&[1][..], &[1, 100_000, 160_001]] {
            let result = add_block(timestamps_ms, None);
            assert!(matches!(result, Ok(Relation::Unlinked(_))), "{result:?}");
            let result = add_block(timestamps_ms, Some(tip.digest()));
            assert!(matches!(result, Ok(Relation::Accepted)), "{result:?}");
        }
        for timestamps_ms in [&[2, 100_000][..], &[1, 2, 3]] {
            let result = add_block(timestamps_ms, None);
            assert!(matches!(result, Ok(Relation::Excluded)), "{result:?}");
        }
        let error = add_block(&[100_001], None).unwrap_err();
        assert_eq!(error, ClientError::ChainReplaced(Height(2)));
    }
}
