//! The consensus protocol of one epoch, as a state machine without I/O, clock or ledger knowledge.
//!
//! The caller passes inputs to [`Consensus`], calls [`Consensus::step`], makes the step's records
//! durable, and only then receives its effects. Comments cite the numbered rules of
//! `docs/protocol.md`, such as V3 or R2.

mod dispersal;
mod interface;
mod machine;
mod message;
mod peer;
mod record;
mod round;
mod schedule;
mod tally;
mod timing;

pub use dispersal::{Coder, Dispersal, Shard};
pub use interface::*;
pub use machine::{Consensus, MAX_UNFINALIZED_DEPTH};
pub use message::{Body, MAX_MESSAGE_BYTES, Message, Proposal, Status, VoteMessage};
pub use record::Record;
pub use schedule::LeaderSchedule;

/// Design alternatives under measurement, selected by environment variables.
#[derive(Debug, Clone, Copy)]
pub struct Experiment {
    /// Sleep per missing vote.
    pub pause_us: u64,
    /// 0: q data shards. 1: the leader sends whole blocks. Otherwise the number of data shards.
    pub data_shards: usize,
    /// 0: direct votes. 1: every certificate is broadcast. 2: the leader collects finalize votes.
    pub spread: u64,
}

pub fn get_experiment() -> Experiment {
    static EXPERIMENT: std::sync::LazyLock<Experiment> = std::sync::LazyLock::new(|| {
        let read = |name| std::env::var(name).map_or(0, |text| text.parse().unwrap_or(0));
        Experiment {
            pause_us: read("SM_PAUSE"),
            data_shards: read("SM_SHARDS") as usize,
            spread: read("SM_SPREAD"),
        }
    });
    *EXPERIMENT
}
