//! Which batches a leader owes.

use saltmarsh_ledger::ObservedBlock;

use crate::fixture::*;

/// Earlier releases accepted a genesis with such a `max_clock_skew_ms`.
#[test]
fn timestamp_may_lag_by_the_clock_resolution_whatever_the_permitted_skew() {
    for (age_ms, is_omitted) in [(949, false), (950, true)] {
        let mut config = build_config();
        config.parameters.max_clock_skew_ms = 50;
        let mut fixture = Fixture::new(&config);
        let block = fixture.extend_chain(&fixture.get_head(), &[]);
        let observed = ObservedBlock::new(&fixture.ledger, &block.digest).unwrap();
        fixture.now_ms += 100;
        let batches = [fixture.sign_sized_batch(1, 1)];
        let mut verified = fixture
            .ledger
            .get_reader()
            .verify_batches(&batches, fixture.now_ms);
        let batch = verified.remove(0).unwrap();
        assert_eq!(
            observed.omits_batch(&batch, fixture.now_ms + age_ms),
            is_omitted
        );
    }
}
