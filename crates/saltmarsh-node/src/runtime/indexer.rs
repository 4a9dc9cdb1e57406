//! The threads that build the account and reference indexes. Nothing waits for them, and an index
//! can be rebuilt, so their failures do not stop the validator.

use std::time::{Duration, Instant};

use saltmarsh_storage::{IndexWindow, REFERENCE_RUN_BLOCKS, StorageError};

use super::lower_thread_priority;
use crate::error::Result;
use crate::state::NodeState;

/// The delay between passes is random up to this many block intervals, so that validators do not
/// all build a file at the same time.
const MAX_DELAY_INTERVALS: u64 = 128;
/// A pass lists every file, so passes within one window are this far apart at any block rate.
const MIN_REPETITION_INTERVAL: Duration = Duration::from_secs(30);
/// A search by reference reads the blocks that arrive within this time.
const REFERENCE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A thread sleeps three times as long as it works.
const IDLE_RATIO: u32 = 3;
const WORK_SLICE: Duration = Duration::from_millis(2);

/// The window of the finalized height at the start of a pass, and the time of that start.
#[derive(Clone, Copy)]
struct Pass {
    window: IndexWindow,
    started_at: Instant,
}

impl Pass {
    fn is_due_after(self, previous: Self) -> bool {
        self.window != previous.window
            || self.started_at >= previous.started_at + MIN_REPETITION_INTERVAL
    }
}

pub(super) fn get_random_delay(node: &NodeState) -> Duration {
    let state = node.services.ledger.get_state();
    let max_delay_ms = MAX_DELAY_INTERVALS * state.validator_set().parameters().block_interval_ms;
    Duration::from_millis(rand::random_range(0..=max_delay_ms))
}

pub(super) fn run_account_index_loop(node: &NodeState) -> Result<()> {
    lower_thread_priority();
    let mut previous_pass = None;
    while sleep_unless_stopping(node, get_random_delay(node)) {
        let Some(height) = node.get_snapshot().map(|snapshot| snapshot.height()) else {
            continue;
        };
        let pass = Pass {
            window: IndexWindow::from_height(height),
            started_at: Instant::now(),
        };
        if previous_pass.is_some_and(|previous| !pass.is_due_after(previous)) {
            continue;
        }
        previous_pass = Some(pass);
        if let Err(error) = update_account_index(node) {
            tracing::warn!(%error, "cannot update the account index");
        }
    }
    Ok(())
}

/// Builds the missing files, latest first.
fn update_account_index(node: &NodeState) -> Result<(), StorageError> {
    let store = &node.history;
    store.prune_account_index()?;
    let (height, account_count) = {
        let state = node.services.ledger.get_state();
        (state.height(), state.account_count())
    };
    let windows = store.list_unindexed_windows()?.into_iter().rev();
    for window in windows.filter(|window| window.heights().end <= height.next()) {
        if node.is_stopping()
            || node.get_snapshot().is_none()
            || node.describe_low_disk_space().is_some()
        {
            break;
        }
        // Otherwise each pass would fill the disk until submissions are refused, and then start over.
        let build_bytes = store.estimate_index_build_bytes(window)?;
        if !build_bytes.is_some_and(|size_bytes| node.has_space_for(size_bytes)) {
            continue;
        }
        let mut throttle = Throttle::new(node);
        if store.build_account_index(window, account_count, || throttle.finish_step())? {
            node.metrics
                .record_stage("account_index", throttle.get_work_time());
        }
    }
    Ok(())
}

pub(super) fn run_reference_index_loop(node: &NodeState) -> Result<()> {
    lower_thread_priority();
    let (mut indexed_run_count, mut delay) = (0, REFERENCE_POLL_INTERVAL);
    while sleep_unless_stopping(node, delay) {
        delay = REFERENCE_POLL_INTERVAL;
        let Some(height) = node.get_snapshot().map(|snapshot| snapshot.height()) else {
            continue;
        };
        let run_count = height.next().0 / REFERENCE_RUN_BLOCKS;
        if std::mem::replace(&mut indexed_run_count, run_count) == run_count {
            continue;
        }
        let (store, mut throttle) = (&node.history, Throttle::new(node));
        let should_continue = || throttle.finish_step();
        if let Err(error) = store.update_reference_index(should_continue) {
            tracing::warn!(%error, "cannot update the reference index");
            delay = MIN_REPETITION_INTERVAL;
        }
        node.metrics
            .record_stage("reference_index", throttle.get_work_time());
    }
    Ok(())
}

/// Limits a thread's share of a core.
struct Throttle<'a> {
    node: &'a NodeState,
    slice_start: Instant,
    /// The total of the earlier slices.
    work_time: Duration,
}

impl<'a> Throttle<'a> {
    fn new(node: &'a NodeState) -> Self {
        Self {
            node,
            slice_start: Instant::now(),
            work_time: Duration::ZERO,
        }
    }

    /// Sleeps at the end of a slice. Returns `false` if the node is stopping or its disk is nearly full.
    fn finish_step(&mut self) -> bool {
        let elapsed = self.slice_start.elapsed();
        if elapsed >= WORK_SLICE {
            self.work_time += elapsed;
            sleep_unless_stopping(self.node, elapsed * IDLE_RATIO);
            self.slice_start = Instant::now();
        }
        !self.node.is_stopping() && self.node.describe_low_disk_space().is_none()
    }

    fn get_work_time(&self) -> Duration {
        self.work_time + self.slice_start.elapsed()
    }
}

/// Returns `false` if the node is stopping. Shutdown unparks the thread.
pub(super) fn sleep_unless_stopping(node: &NodeState, duration: Duration) -> bool {
    let deadline = Instant::now() + duration;
    while !node.is_stopping() && Instant::now() < deadline {
        std::thread::park_timeout(deadline.saturating_duration_since(Instant::now()));
    }
    !node.is_stopping()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use saltmarsh_api::{BINARY_CONTENT_TYPE, paths};
    use saltmarsh_devnet::{NetworkSpec, generate_network};
    use saltmarsh_types::testing::{build_batch_id, build_transfer};
    use saltmarsh_types::{Batch, BatchContent, BatchKey, Height, ParticipantId};

    use super::*;
    use crate::{NodeConfig, read_clocks, start_node};

    #[tokio::test]
    async fn build_of_the_account_index_starts_only_if_its_files_fit() {
        const MIN_FREE_BYTES: u64 = 1000;
        let directory = tempfile::tempdir().unwrap();
        let mut spec = NetworkSpec::new(directory.path(), 1);
        spec.parameters.block_interval_ms = 1;
        spec.parameters.term_duration_ms = 10;
        spec.node_config.storage.min_free_bytes = MIN_FREE_BYTES;
        let network = generate_network(&spec).unwrap();
        let config = NodeConfig::load(&network.layout.get_node_config_file(0)).unwrap();
        let mut running_node = start_node(config).unwrap();
        let node = running_node.get_state();
        let url = format!(
            "http://{}{}",
            node.config.api.listen_address,
            paths::BATCHES
        );
        let token = std::fs::read_to_string(network.layout.get_operator_token_file()).unwrap();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let client = client.timeout(Duration::from_secs(60)).build().unwrap();

        // Submit transfers until a complete window has one.
        let deadline = Instant::now() + Duration::from_secs(120);
        let (window, build_bytes) = loop {
            assert!(Instant::now() < deadline, "no window has a transfer");
            let height = node.services.ledger.get_state().height();
            let key = BatchKey {
                id: build_batch_id(read_clocks().unix_ms, height.0),
                participant: ParticipantId(0),
            };
            let content = BatchContent::Transfers(vec![build_transfer(0, 1, 1)]);
            let network_id = network.genesis.network_id();
            let batch = Batch::sign(network_id, key, &content, &network.participant_keys[0]);
            let request = client
                .post(&url)
                .header("content-type", BINARY_CONTENT_TYPE);
            let body = batch.unwrap().encoding().clone();
            request.bearer_auth(&token).body(body).send().await.unwrap();
            let block_count = IndexWindow::BLOCK_COUNT;
            if let Some(earlier_height) = height.0.checked_sub(block_count) {
                let window = IndexWindow::from_height(Height(earlier_height));
                if let Some(size_bytes @ 1..) =
                    node.history.estimate_index_build_bytes(window).unwrap()
                {
                    break (window, size_bytes);
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        };

        // Without the validator's threads, nothing else measures the free space or builds a file.
        node.request_stop(Ok(()));
        running_node.join_threads().unwrap();
        node.is_stopping.store(false, Ordering::Release);
        let index_directory = node.config.data_directory.join("account-index");
        for entry in index_directory.read_dir().into_iter().flatten() {
            std::fs::remove_file(entry.unwrap().path()).unwrap();
        }
        for (available_bytes, expected) in [(build_bytes - 1, false), (build_bytes, true)] {
            let free_bytes = MIN_FREE_BYTES + available_bytes;
            node.free_bytes.store(free_bytes, Ordering::Relaxed);
            update_account_index(&node).unwrap();
            let is_built = !node
                .history
                .list_unindexed_windows()
                .unwrap()
                .contains(&window);
            assert_eq!(is_built, expected, "free_bytes = {free_bytes}");
        }
    }

    #[test]
    fn pass_is_due_in_a_new_window_or_after_the_repetition_interval() {
        let start = Instant::now();
        let build_pass = |(height, elapsed_s)| Pass {
            window: IndexWindow::from_height(Height(height)),
            started_at: start + Duration::from_secs(elapsed_s),
        };
        let are_due = [(1023, 29), (1024, 1), (1023, 30)]
            .map(|next| build_pass(next).is_due_after(build_pass((1000, 0))));
        assert_eq!(are_due, [false, true, true]);
    }
}
