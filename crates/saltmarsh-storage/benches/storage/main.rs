//! Measures the WAL and the block store on the disk of the temporary directory.
//!
//! Usage: `cargo bench -p saltmarsh-storage -- BLOCK_COUNT BATCHES_PER_BLOCK BLOCKS_PER_FLUSH
//! TRANSFERS_PER_BATCH`. Transfers have random accounts and references, and a certificate has 101
//! signatures.

mod background;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_crypto::merkle::{Frontier, compute_root};
use saltmarsh_storage::{
    BlockStore, BlockStoreConfig, DiskFileSystem, FileSystem, IndexWindow, Result, Wal,
};
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_batch_id, build_transfer};
use saltmarsh_types::*;

const SIGNATURE_BYTES: usize = 666;
const ACCOUNT_COUNT: u32 = 2_000_000;
const QUORUM: u16 = 101;
const BLOCK_INTERVAL_MS: u64 = 400;

fn get_thread_cpu_time() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is valid for writes.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[derive(Default)]
struct Timings {
    cpu_time: Duration,
    latencies: Vec<Duration>,
}

impl Timings {
    fn measure_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let (start_cpu_time, start_time) = (get_thread_cpu_time(), Instant::now());
        let result = call();
        self.latencies.push(start_time.elapsed());
        self.cpu_time += get_thread_cpu_time() - start_cpu_time;
        result
    }

    fn print_cost(&self, name: &str, transfer_count: u64) {
        let [cpu_ns, elapsed_ns] = [self.cpu_time, self.latencies.iter().sum()]
            .map(|time| time.as_nanos() / u128::from(transfer_count.max(1)));
        println!("{name:<20} per transfer: cpu {cpu_ns} ns, elapsed {elapsed_ns} ns");
    }

    fn print_summary(mut self, name: &str) {
        self.latencies.sort_unstable();
        let count = self.latencies.len();
        let (median, tail) = (self.latencies[count / 2], self.latencies[count * 99 / 100]);
        println!(
            "{name:<20} cpu {:>9.1?}  p50 {median:>9.1?}  p99 {tail:>9.1?}",
            self.cpu_time / count as u32
        );
    }
}

fn build_key(timestamp_ms: u64, sequence: u64) -> BatchKey {
    BatchKey {
        id: build_batch_id(timestamp_ms, sequence),
        participant: ParticipantId(0),
    }
}

fn build_child(
    parent: &ExecutedBlock,
    history_root: Digest,
    batch_count: u64,
    batch_size: u64,
) -> ExecutedBlock {
    let timestamp_ms = parent.header.timestamp_ms + BLOCK_INTERVAL_MS;
    let mut random = ChaCha8Rng::seed_from_u64(timestamp_ms);
    let mut build_random_transfer = || {
        let [payer, payee] = [(); 2].map(|()| random.random_range(0..ACCOUNT_COUNT));
        let reference = Reference::from_slice(&random.random::<[u8; 16]>());
        Transfer {
            reference: Some(reference.expect("any 16 bytes are a reference")),
            ..build_transfer(payer, payee, 5000)
        }
    };
    let build_batch = |sequence| {
        let transfers = (0..batch_size).map(|_| build_random_transfer());
        let content = BatchContent::Transfers(transfers.collect());
        Batch::assemble(build_key(timestamp_ms, sequence), &content, |_| {
            vec![1; SIGNATURE_BYTES].into()
        })
        .expect("the batch is within the limits")
    };
    let batches: Vec<_> = (0..batch_count).map(build_batch).collect();
    let (payload, outcomes) = (
        encode_payload(&batches),
        vec![Outcome::Settled; batches.len() * batch_size as usize],
    );
    let header = Header {
        height: parent.header.height.next(),
        parent: parent.digest,
        timestamp_ms,
        history_root,
        payload_size: payload.len() as u32,
        payload_digest: hash_bytes(&payload),
        receipt_count: outcomes.len() as u32,
        receipts_root: compute_root(&hash_receipts(&batches, &outcomes)),
        total_transfer_count: parent.header.total_transfer_count + outcomes.len() as u64,
        ..parent.header.clone()
    };
    ExecutedBlock {
        entry_values: Default::default(),
        digest: header.compute_digest(),
        header,
        payload,
        batches,
        outcomes,
    }
}

fn build_finalization(genesis: &Genesis, block: &ExecutedBlock) -> Arc<Finalization> {
    let vote = Vote::finalize(Epoch(0), block.header.view, block.digest);
    let signatures =
        (0..QUORUM).map(|index| (ValidatorIndex(index), [1; SIGNATURE_BYTES].as_slice()));
    Arc::new(Finalization {
        header: block.header.clone(),
        certificate: Certificate::assemble(vote, genesis.fields().scheme, signatures),
    })
}

fn get_allocated_bytes(path: &Path) -> u64 {
    let entries = path.read_dir().into_iter().flatten().flatten();
    path.metadata()
        .map_or(0, |metadata| metadata.blocks() * 512)
        + entries
            .map(|entry| get_allocated_bytes(&entry.path()))
            .sum::<u64>()
}

fn measure_wal(file_system: &Arc<dyn FileSystem>) -> Result<()> {
    Wal::create(file_system.clone(), Digest::ZERO)?;
    for record_bytes in [750, 270_000] {
        let [mut opens, mut syncs] = std::array::from_fn(|_| Timings::default());
        let (mut wal, _) = opens.measure_call(|| {
            Wal::open(
                file_system.clone(),
                NetworkId::default(),
                Digest::ZERO,
                Default::default(),
            )
        })?;
        wal.get_releaser().release(0);
        for _ in 0..300 {
            syncs.measure_call(|| {
                wal.append(0, |output| output.resize(output.len() + record_bytes, 1));
                wal.sync()
            })?;
        }
        opens.print_summary("wal open");
        syncs.print_summary(&format!("wal sync {record_bytes} B"));
    }
    Ok(())
}

fn measure_reads(
    store: &BlockStore,
    name: &str,
    read: impl Fn(&Header) -> Result<bool>,
) -> Result<()> {
    let (mut timings, mut random) = (
        Timings::default(),
        ChaCha8Rng::seed_from_u64(name.len() as u64),
    );
    for _ in 0..1000 {
        let height = Height(random.random_range(0..store.get_tip().height.0));
        let header = store
            .get_header(height)?
            .into_option()
            .expect("the history is complete");
        assert!(
            timings.measure_call(|| read(&header))?,
            "{name} failed at height {height}"
        );
    }
    timings.print_summary(name);
    Ok(())
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let [block_count, batch_count, blocks_per_flush, batch_size] =
        [9000, 100, 8, 40].map(|default| arguments.next().unwrap_or(default));
    let data_directory = tempfile::tempdir().expect("the temporary directory is writable");
    let file_system: Arc<dyn FileSystem> = Arc::new(DiskFileSystem::open(&data_directory)?);
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    let config = BlockStoreConfig {
        has_archive: true,
        ..BlockStoreConfig::default()
    };
    let open_store = || BlockStore::open(file_system.clone(), &genesis, config);

    let mut store = open_store()?;
    let (mut block, mut frontier, mut payload_bytes) =
        (Arc::new(genesis.build_block()), Frontier::default(), 0);
    let [mut flushes, mut opens] = std::array::from_fn(|_| Timings::default());
    for height in 1..=block_count {
        frontier.push(hash_history_leaf(&block.digest));
        block = Arc::new(build_child(
            &block,
            frontier.root(),
            batch_count,
            batch_size,
        ));
        payload_bytes += block.payload.len();
        store.append_blocks(std::slice::from_ref(&block), None)?;
        if height % blocks_per_flush == 0 || height == block_count {
            store.append_blocks(&[], Some(build_finalization(&genesis, &block)))?;
            flushes.measure_call(|| store.flush())?;
        }
    }
    flushes.print_cost("flush", block.header.total_transfer_count);
    flushes.print_summary(&format!("flush of {blocks_per_flush}"));
    let [total_bytes, certificate_bytes] =
        ["", "finalizations"].map(|name| get_allocated_bytes(&data_directory.path().join(name)));
    println!(
        "bytes: payloads {payload_bytes}, allocated {total_bytes}, of which finalizations {certificate_bytes}"
    );

    for _ in 0..9 {
        drop(store);
        store = opens.measure_call(open_store)?;
    }
    opens.print_summary("open");
    measure_reads(&store, "history path", |header| {
        Ok(store
            .get_history_path(header.height, block_count)?
            .is_available())
    })?;
    measure_reads(&store, "block", |header| {
        Ok(store.get_block(header.height)?.is_available())
    })?;
    measure_reads(&store, "height by time", |header| {
        Ok(store
            .find_height_by_time(header.timestamp_ms)?
            .is_available())
    })?;
    measure_reads(&store, "absent batch of 163", |header| {
        let heights = Height(header.height.0.saturating_sub(162))..=header.height;
        Ok(store
            .find_batch(build_key(header.timestamp_ms, batch_count), heights)?
            .is_available())
    })?;
    if block_count >= IndexWindow::BLOCK_COUNT && batch_count > 0 {
        background::measure_background_work(&store)?;
    }
    measure_wal(&file_system)
}
