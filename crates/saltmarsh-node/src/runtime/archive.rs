//! The background threads: one computes state roots, the other does the disk work.
//!
//! At shutdown the consensus thread's exit ends the checkpoint thread, whose exit ends the archive
//! thread. The last flush therefore covers every finalized block.

use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};

use saltmarsh_engine::Archiver;
use saltmarsh_ledger::{Checkpoint, CheckpointJob};
use saltmarsh_storage::{NodeStatus, StatusLock};

use super::membership::Membership;
use crate::clock::read_clocks;
use crate::error::Result;
use crate::state::NodeState;

pub(super) fn run_checkpoint_loop(
    node: &NodeState,
    jobs: Receiver<CheckpointJob>,
    checkpoint_sender: SyncSender<Checkpoint>,
) -> Result<()> {
    lower_thread_priority();
    for job in jobs.iter().filter(|_| !node.is_stopping()) {
        let block_digest = job.block_digest();
        let checkpoint = job.run();
        let state_root = checkpoint.state_root();
        node.send_command(move |chain, _| {
            chain.handle_state_root(block_digest, state_root);
            Ok(())
        });
        if checkpoint_sender.send(checkpoint).is_err() {
            break;
        }
    }
    Ok(())
}

/// Gives this thread a tenth of the default scheduling weight, on Linux. A lower weight would risk
/// a late state root, for which blocks wait.
pub(crate) fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    {
        const NICE_VALUE: i32 = 10;
        if let Err(error) =
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICE_VALUE)
        {
            tracing::debug!(%error, "cannot lower the thread's priority");
        }
    }
}

pub(super) fn run_archive_loop(
    node: &NodeState,
    mut archiver: Archiver,
    checkpoints: Receiver<Checkpoint>,
    membership: Option<&Membership>,
) -> Result<()> {
    let store = &node.services.block_store;
    let [mut tip_lock, mut history_lock] = [NodeStatus::CurrentTip, NodeStatus::RegainingHistory]
        .map(|status| StatusLock::new(&node.config.data_directory, status));
    // The tip's height when this validator last reached its peers.
    let mut reached_height = None;
    loop {
        let height = reached_height.unwrap_or_else(|| store.get_tip().height);
        reached_height = node.has_caught_up().then_some(height);
        let is_flushed = |height| store.get_durable_height() >= height;
        tip_lock.set_held(reached_height.is_some_and(is_flushed));
        history_lock.set_held(node.count_regainable_blocks() > 0);
        let deadline = archiver.step(read_clocks())?;
        tip_lock.set_held(reached_height.is_some_and(is_flushed));
        node.measure_free_space()?;
        if let Some(membership) = membership {
            membership.refresh_key();
            membership.save_peers();
        }
        match checkpoints.recv_timeout(deadline.saturating_sub(read_clocks().monotonic)) {
            Ok(checkpoint) => archiver.add_checkpoint(checkpoint),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                membership.inspect(|membership| membership.save_peers());
                archiver.save_process_ids()?;
                return Ok(archiver.flush()?);
            }
        }
    }
}
