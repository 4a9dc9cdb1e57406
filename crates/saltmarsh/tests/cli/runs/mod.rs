//! Users' sequences with payment files, on a model and on real processes.

mod corrections;
mod duplicates;
mod exports;
mod files;
mod history;
mod identity;
mod interruptions;
mod limits;
mod model;
mod oracle;
mod proxy;
mod reversal;
mod seeded;
mod testbed;

use std::ops::Range;

/// Returns the seeds in `RUN_SEQUENCE_SEEDS=START..END`, or else `default_seeds`.
fn select_seeds(default_seeds: Range<u64>) -> Range<u64> {
    std::env::var("RUN_SEQUENCE_SEEDS").map_or(default_seeds, |text| {
        let (start, end) = text.split_once("..").expect("expected START..END");
        start.parse().unwrap()..end.parse().unwrap()
    })
}
