//! The threads and timeouts of signers.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, RwLock};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use saltmarsh_client::keys::SignerError;
use saltmarsh_client::*;
use saltmarsh_types::BatchContent;
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_transfer};

/// A call that starts while `is_down` is set returns only after the writer has released `gate`.
struct RemoteSigner {
    key: SecretKey,
    is_down: AtomicBool,
    blocked_count: AtomicUsize,
    gate: RwLock<()>,
}

impl Signer for RemoteSigner {
    fn public_key(&self) -> &PublicKey {
        self.key.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        if self.is_down.load(Ordering::SeqCst) {
            self.blocked_count.fetch_add(1, Ordering::SeqCst);
            drop(self.gate.read());
        }
        Signer::sign_message(&self.key, message)
    }
}

/// Waits in real time, because Tokio's clock is paused.
async fn wait_until(condition: impl Fn() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < Duration::from_secs(120));
        tokio::task::yield_now().await;
    }
}

/// In each outage, batches are retried for three timeouts, and must be signed afterwards.
fn assert_signs_after_outages(outage_count: usize) {
    // Tokio has 512 blocking threads by default, and an outbox signs up to 400 batches at once.
    let (thread_count, batch_count) = (16, 10);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .start_paused(true)
        .max_blocking_threads(thread_count)
        .build()
        .unwrap();
    let signer = Arc::new(RemoteSigner {
        key: SecretKey::generate(Scheme::ml_dsa44()),
        is_down: AtomicBool::new(false),
        blocked_count: AtomicUsize::new(0),
        gate: RwLock::new(()),
    });
    let _gate = signer.gate.write().unwrap();
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    let client = Client::new(genesis, ClientOptions::default()).unwrap();
    let participant = Participant::new(client, ParticipantId(0), signer.clone());
    let sign_batch = || {
        let participant = participant.clone();
        let content = BatchContent::Transfers(vec![build_transfer(0, 1, 1)]);
        async move {
            let sign = || participant.sign_in_background(generate_batch_id(), content.clone());
            while sign().await.is_err() {}
        }
    };
    let get_blocked_count = || signer.blocked_count.load(Ordering::SeqCst);
    let assert_few_calls = || {
        assert!(
            get_blocked_count() < outage_count * thread_count,
            "the retries block too many threads"
        );
    };
    runtime.block_on(async {
        for _ in 0..outage_count {
            signer.is_down.store(true, Ordering::SeqCst);
            let mut min_count = get_blocked_count() + batch_count;
            let tasks = Vec::from_iter((0..batch_count).map(|_| tokio::spawn(sign_batch())));
            for round in 1..=3 {
                wait_until(|| get_blocked_count() >= min_count).await;
                // Blocking tasks start in order, so this one follows all calls of the round.
                let lookup = tokio::task::spawn_blocking(|| ());
                wait_until(|| {
                    assert_few_calls();
                    lookup.is_finished()
                })
                .await;
                min_count = get_blocked_count() + 1;
                signer.is_down.store(round < 3, Ordering::SeqCst);
                tokio::time::advance(Duration::from_secs(61)).await;
            }
            wait_until(|| {
                assert_few_calls();
                tasks.iter().all(|task| task.is_finished())
            })
            .await;
            for task in tasks {
                task.await.unwrap();
            }
        }
    });
}

#[test]
fn signs_after_an_outage_whose_calls_stay_blocked() {
    assert_signs_after_outages(1);
}

#[test]
fn signs_after_two_outages_whose_calls_stay_blocked() {
    assert_signs_after_outages(2);
}

#[tokio::test(start_paused = true)]
#[expect(clippy::await_holding_lock, reason = "the lock blocks the signer")]
async fn signs_concurrently_after_the_timeout_of_a_call_that_a_later_one_has_overtaken() {
    let signer = Arc::new(RemoteSigner {
        key: SecretKey::generate(Scheme::ml_dsa44()),
        is_down: AtomicBool::new(false),
        blocked_count: AtomicUsize::new(0),
        gate: RwLock::new(()),
    });
    let _gate = signer.gate.write().unwrap();
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    let client = Client::new(genesis, ClientOptions::default()).unwrap();
    let participant = Participant::new(client, ParticipantId(0), signer.clone());
    let sign_batch = |is_down| {
        signer.is_down.store(is_down, Ordering::SeqCst);
        let participant = participant.clone();
        let content = BatchContent::Transfers(vec![build_transfer(0, 1, 1)]);
        tokio::spawn(async move {
            participant
                .sign_in_background(generate_batch_id(), content)
                .await
        })
    };
    for blocked_count in 1..=2 {
        let blocked_task = sign_batch(true);
        wait_until(|| signer.blocked_count.load(Ordering::SeqCst) == blocked_count).await;
        sign_batch(false).await.unwrap().unwrap();
        assert!(
            !blocked_task.is_finished(),
            "a call waited for a blocked one"
        );
        tokio::time::advance(Duration::from_secs(61)).await;
        blocked_task.await.unwrap().unwrap_err();
    }
}

/// Records the threads that call `key`.
struct RecordingSigner {
    key: SecretKey,
    thread_ids: Mutex<HashSet<ThreadId>>,
}

impl Signer for RecordingSigner {
    fn public_key(&self) -> &PublicKey {
        self.key.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        let thread_id = std::thread::current().id();
        self.thread_ids.lock().unwrap().insert(thread_id);
        self.key.sign_message(message)
    }

    fn can_block(&self) -> bool {
        self.key.can_block()
    }
}

#[test]
fn key_in_memory_signs_on_the_blocking_pool() {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(1)
        .thread_keep_alive(Duration::from_secs(3600))
        .build()
        .unwrap();
    let signer = Arc::new(RecordingSigner {
        key: SecretKey::generate(Scheme::ml_dsa44()),
        thread_ids: Mutex::default(),
    });
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    let client = Client::new(genesis, ClientOptions::default()).unwrap();
    let participant = Participant::new(client, ParticipantId(0), signer.clone());
    for _ in 0..3 {
        let content = BatchContent::Transfers(vec![build_transfer(0, 1, 1)]);
        let batch = participant.sign_in_background(generate_batch_id(), content);
        runtime.block_on(batch).unwrap();
    }
    let pool_thread_id = runtime.spawn_blocking(|| std::thread::current().id());
    let expected_ids = HashSet::from([runtime.block_on(pool_thread_id).unwrap()]);
    assert_eq!(*signer.thread_ids.lock().unwrap(), expected_ids);
}
