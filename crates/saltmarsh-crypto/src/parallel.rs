//! Fork-join parallelism for the pure computations on a large block.
//!
//! These functions use other threads only if the calling thread has a [`WorkerPool`]. On any other
//! thread, as in the simulator, they run in order. The results are the same.

use rayon_core::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// Processing fewer payload bytes takes too little time to be worth waking a worker.
pub const MIN_PARALLEL_BYTES: usize = 256 << 10;

/// Threads that take over work from the thread that created them. Dropping the pool ends them.
pub struct WorkerPool {
    _pool: ThreadPool,
}

impl WorkerPool {
    /// Starts `worker_count` threads for the calling thread, which can do this only once. That thread
    /// does any work that no worker has started, so it never waits for an idle one to be scheduled.
    pub fn attach(worker_count: usize) -> Result<Self, ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new()
            .num_threads(worker_count + 1)
            .thread_name(|index| format!("block-{index}"))
            .use_current_thread();
        builder.build().map(|_pool| Self { _pool })
    }
}

fn has_workers() -> bool {
    rayon_core::current_thread_index().is_some()
}

/// Runs `first` on this thread, and `second` beside it if `size_bytes` is at least [`MIN_PARALLEL_BYTES`].
pub fn join<First: Send, Second: Send>(
    size_bytes: usize,
    first: impl FnOnce() -> First + Send,
    second: impl FnOnce() -> Second + Send,
) -> (First, Second) {
    if size_bytes >= MIN_PARALLEL_BYTES && has_workers() {
        return rayon_core::join(first, second);
    }
    (first(), second())
}

/// Returns the concatenated results of `map` for consecutive chunks of `items`, in order. The chunks
/// are split until they have fewer than twice `min_chunk_length` items, if there are workers.
pub fn map_chunks<Item: Sync, Output: Send>(
    items: &[Item],
    min_chunk_length: usize,
    map: &(impl Fn(&[Item]) -> Vec<Output> + Sync),
) -> Vec<Output> {
    let chunk_count = items.len() / min_chunk_length.max(1);
    if chunk_count < 2 || !has_workers() {
        return map(items);
    }
    let (left, right) = items.split_at(chunk_count / 2 * min_chunk_length.max(1));
    let (mut outputs, right_outputs) = rayon_core::join(
        || map_chunks(left, min_chunk_length, map),
        || map_chunks(right, min_chunk_length, map),
    );
    outputs.extend(right_outputs);
    outputs
}

/// Frees `value` on a worker, if there is one. Freeing many cold allocations takes as long as making them.
pub fn drop_on_worker<Value: Send + 'static>(value: Value) {
    if has_workers() && rayon_core::current_num_threads() > 1 {
        rayon_core::spawn(move || drop(value));
    }
}
