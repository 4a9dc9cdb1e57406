//! Times the ledger on full blocks.
//!
//! An argument selects the scenarios whose name contains it.

#[path = "../tests/ledger/hash_scheme.rs"]
mod hash_scheme;
mod holds;
mod traffic;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use hash_scheme::register_hash_scheme;
use saltmarsh_crypto::{Scheme, hash_bytes, merkle};
use saltmarsh_ledger::{Ledger, Mempool, MempoolLimits};
use saltmarsh_types::{AccountId, MAX_TRANSFERS, Parameters, View, decode_payload, hash_receipts};
use traffic::{Guards, Traffic};

#[derive(Default)]
struct Timings(BTreeMap<&'static str, Vec<Duration>>);

impl Timings {
    fn measure_call<T>(&mut self, name: &'static str, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = black_box(call());
        let elapsed = start.elapsed();
        self.0.entry(name).or_default().push(elapsed);
        result
    }

    fn print_summary(self) {
        for (name, mut samples) in self.0 {
            samples.sort_unstable();
            let (median, maximum) = (samples[samples.len() / 2], samples[samples.len() - 1]);
            println!("  {name:36} median {median:>10.2?}  max {maximum:>10.2?}");
        }
    }
}

/// Returns the `VmRSS` line on Linux.
fn read_resident_memory() -> Option<String> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status
        .lines()
        .find(|line| line.starts_with("VmRSS"))
        .map(str::to_owned)
}

/// Runs `block_count` full blocks, of which the last is a checkpoint. The follower validates with
/// its own balances, so that building the block does not load them into the cache.
fn run_chain(
    scheme: Scheme,
    account_count: u32,
    batch_size: usize,
    block_count: u64,
    guards: Guards,
) {
    let parameters = Parameters {
        checkpoint_interval_blocks: block_count,
        checkpoint_delay_blocks: 1,
        ..Parameters::default()
    };
    let mut traffic = Traffic::new(scheme, account_count, parameters, guards);
    let mut timings = Timings::default();
    let [mut leader, mut follower, mut replayer] =
        [(); 3].map(|()| timings.measure_call("from_genesis", || traffic.build_ledger()));
    let mempool = Mempool::new(leader.get_reader(), MempoolLimits::default());
    for view in (1..=block_count).map(View) {
        let now_ms = leader.get_finalized_header().timestamp_ms + 400;
        for _ in 0..MAX_TRANSFERS / batch_size {
            let batch = traffic.generate_batch(now_ms, batch_size);
            timings
                .measure_call("submit_batch", || mempool.submit_batch(&batch, now_ms))
                .unwrap();
        }
        let parent = leader.get_finalized_digest();
        timings.measure_call("has_full_block", || {
            mempool.has_full_block(&leader, &parent, usize::MAX)
        });
        let block = timings
            .measure_call("build_block", || {
                leader.build_block(&parent, view, now_ms, &mempool, usize::MAX)
            })
            .unwrap();
        let name = if view.0 == block_count {
            "validate_block (checkpoint)"
        } else {
            "validate_block"
        };
        timings
            .measure_call(name, || follower.validate_block(&block))
            .unwrap();
        let digest = block.header.compute_digest();
        let executed = timings.measure_call("finalize_block", || follower.finalize_block(&digest));
        timings
            .measure_call("validation stage: decode", || {
                decode_payload(&block.payload)
            })
            .unwrap();
        timings.measure_call("validation stage: payload digest", || {
            hash_bytes(&block.payload)
        });
        timings.measure_call("validation stage: signatures", || {
            leader
                .get_reader()
                .verify_batches(&executed.batches, now_ms)
        });
        timings.measure_call("validation stage: receipts root", || {
            merkle::compute_root(&hash_receipts(&executed.batches, &executed.outcomes))
        });
        timings
            .measure_call("replay_block", || replayer.replay_block(&executed))
            .unwrap();
        leader.replay_block(&executed).unwrap();
        timings.measure_call("set_tip (leader)", || mempool.set_tip(&leader, &digest));
    }
    println!(
        "  3 ledgers: {}",
        read_resident_memory().unwrap_or_default()
    );
    measure_snapshot(&mut timings, &mut follower);
    timings.print_summary();
}

fn measure_snapshot(timings: &mut Timings, ledger: &mut Ledger) {
    let job = ledger.take_checkpoint_jobs().remove(0);
    let checkpoint = timings.measure_call("checkpoint job", || job.run());
    let (manifest, chunks) = (checkpoint.manifest(), checkpoint.chunks());
    for account in (0..9).map(|index| AccountId(index * 10_000)) {
        timings
            .measure_call("verify_chunk", || manifest.verify_chunk(0, &chunks[0]))
            .unwrap();
        timings
            .measure_call("build_account_path", || {
                manifest.build_account_path(account, chunks[0].clone())
            })
            .unwrap();
    }
    let restore_ledger =
        || Ledger::from_snapshot(ledger.genesis().clone(), manifest, chunks.to_vec());
    timings
        .measure_call("from_snapshot", restore_ledger)
        .unwrap();
}

fn main() {
    let filter = std::env::args()
        .skip(1)
        .find(|argument| !argument.starts_with('-'))
        .unwrap_or_default();
    let falcon = Scheme::falcon512();
    for (name, scheme, account_count, batch_size, block_count) in [
        ("reference", falcon, 2_000_000, 40, 60),
        ("version_2", falcon, 2_000_000, 40, 60),
        ("oldest_guards", falcon, 2_000_000, 40, 60),
        ("large_state", falcon, 20_000_000, 40, 60),
        ("single_transfers", falcon, 2_000_000, 1, 5),
        ("full_window", register_hash_scheme(), 2_000_000, 1, 300),
    ] {
        if name.contains(&filter) {
            println!("{name}: {account_count} accounts, batches of {batch_size}, {scheme}");
            let guards = match name {
                "version_2" => Guards::Unsupported,
                "oldest_guards" => Guards::Oldest,
                _ => Guards::Unused,
            };
            run_chain(scheme, account_count, batch_size, block_count, guards);
        }
    }
    if "holds".contains(&filter) {
        holds::run_holds();
    }
}
