//! Payments at a constant rate from one client, which has to follow every validator set change.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use saltmarsh_client::{AccountId, Participant};
use saltmarsh_types::testing::build_transfer;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::network::{Network, PAYEE_ACCOUNT};

const TRANSFERS_PER_BATCH: u32 = 50;

/// The time at which a batch was due, and that of its verified acknowledgement.
pub type Sample = (Instant, Instant);

pub struct Load {
    stop_sender: oneshot::Sender<()>,
    thread: JoinHandle<Vec<Sample>>,
}

impl Load {
    pub fn start(network: &Network, transfers_per_s: u32) -> Self {
        let participant =
            Participant::from_config_file(network.workspace.get_path("client.toml")).unwrap();
        let batch_interval = Duration::from_secs(1) * TRANSFERS_PER_BATCH / transfers_per_s;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        let thread = thread::spawn(move || {
            runtime.block_on(send_payments(participant, batch_interval, stop_receiver))
        });
        Self {
            stop_sender,
            thread,
        }
    }

    /// Asserts that every transfer settled exactly once, and returns the samples in the order of
    /// their acknowledgements.
    pub fn finish(self) -> Vec<Sample> {
        drop(self.stop_sender);
        self.thread.join().unwrap()
    }
}

async fn send_payments(
    participant: Participant,
    batch_interval: Duration,
    mut stop_receiver: oneshot::Receiver<()>,
) -> Vec<Sample> {
    let mut timer = tokio::time::interval(batch_interval);
    let mut tasks = JoinSet::new();
    loop {
        let due_at = tokio::select! {
            due_at = timer.tick() => due_at.into_std(),
            _ = &mut stop_receiver => break,
        };
        let participant = participant.clone();
        tasks.spawn(async move {
            let transfers: Vec<_> = (0..TRANSFERS_PER_BATCH)
                .map(|payer| build_transfer(payer, PAYEE_ACCOUNT, 1))
                .collect();
            for receipt in participant.send_transfers(&transfers).await {
                assert!(receipt.unwrap().outcome.is_settled());
            }
            (due_at, Instant::now())
        });
    }
    let mut samples = tasks.join_all().await;
    samples.sort_by_key(|&(_, acknowledged_at)| acknowledged_at);
    let balance = participant
        .client()
        .get_account(AccountId(PAYEE_ACCOUNT))
        .await
        .unwrap()
        .balance;
    assert_eq!(
        balance,
        samples.len() as u64 * u64::from(TRANSFERS_PER_BATCH)
    );
    samples
}
