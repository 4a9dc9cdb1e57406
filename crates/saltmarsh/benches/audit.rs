//! Times `saltmarsh audit` on a generated history.
//!
//! Arguments: `[BLOCK_COUNT [BATCHES_PER_BLOCK [ACCOUNT_COUNT]]]`. A block has 4,000 transfers with
//! references between random accounts of 200 participants, or none if it has no batches.

#[path = "../tests/audit/history.rs"]
mod history;
#[expect(dead_code, reason = "the tests use the other methods")]
#[path = "../tests/support/workspace.rs"]
mod workspace;

use std::time::Instant;

use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use saltmarsh_types::testing::{TestConfig, build_batch_id, build_transfer};
use saltmarsh_types::{ParticipantId, Transfer};

const PARTICIPANT_COUNT: u32 = 200;

fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<u32>().ok());
    let [block_count, batch_count, account_count] =
        [2400, 100, 2_000_000].map(|default| arguments.next().unwrap_or(default));
    let workspace = workspace::Workspace::new();
    let config = TestConfig {
        participant_count: PARTICIPANT_COUNT,
        account_count,
        ..TestConfig::default()
    };
    let mut writer = history::HistoryWriter::new(&workspace, &config, Default::default());
    let mut random = StdRng::seed_from_u64(0);
    let owned_count = account_count / PARTICIPANT_COUNT;
    for _ in 0..block_count {
        let mut contents = Vec::new();
        for sequence in 0..batch_count {
            let signer = random.random_range(0..PARTICIPANT_COUNT);
            let transfers = (0..4000 / batch_count).map(|_| Transfer {
                reference: Some(format!("{:032x}", random.random::<u128>()).parse().unwrap()),
                ..build_transfer(
                    signer * owned_count + random.random_range(0..owned_count),
                    random.random_range(0..account_count),
                    random.random_range(1..100_000),
                )
            });
            let id = build_batch_id(writer.get_next_timestamp_ms(), sequence.into());
            contents.push((ParticipantId(signer), id, transfers.collect()));
        }
        let network = &writer.network;
        let batches: Vec<_> = contents
            .into_par_iter()
            .map(|(signer, id, transfers)| network.sign_transfers(signer, id, transfers))
            .collect();
        let block = writer.build_block(&batches);
        writer.append_block(block);
    }
    drop(writer);
    for thread_count in [1, 6, 8].repeat(3) {
        let started_at = Instant::now();
        let report = workspace.run_json(&format!("audit data --threads {thread_count}"));
        let elapsed_s = started_at.elapsed().as_secs_f64();
        println!(
            "--threads {thread_count}: {elapsed_s:.2} s, {:.0} transfers/s, {:.0} blocks/s, {} state roots",
            report["transfer_count"].as_f64().unwrap() / elapsed_s,
            f64::from(block_count) / elapsed_s,
            report["state_root_count"]
        );
    }
}
