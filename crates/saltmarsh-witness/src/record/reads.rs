//! The tasks that read: status probes, random reads and resubmissions, and feed consumers.
//!
//! Every request has a timeout, so the rate of a task bounds its number of open requests.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Duration, Instant, sleep, sleep_until};

use super::session::Health;
use super::submit::Submitter;
use super::traffic::sample_recurring_reference;
use crate::event::{BatchInfo, FeedFilter, ProofTarget, Request, Response};

/// Requests sent to a validator at the moment it serves again, when stale state is most likely.
const RESTART_REQUEST_COUNT: usize = 24;

/// Reads the status of `validator` about four times per second.
pub async fn probe_validator(submitter: Arc<Submitter>, validator: u32, mut rng: ChaCha8Rng) {
    let session = &submitter.session;
    loop {
        let exchange = session
            .send_request(validator, Request::Status, 0, None)
            .await;
        let health = match exchange.response {
            Response::Status { is_voting, .. } => Health {
                is_serving: true,
                is_voting,
                height: exchange.finalized_height.unwrap_or(0),
            },
            _ => Health::default(),
        };
        let previous_health =
            std::mem::replace(&mut session.health.lock()[validator as usize], health);
        if health.is_serving && !previous_health.is_serving {
            for _ in 0..RESTART_REQUEST_COUNT {
                tokio::spawn(send_random_request(
                    Arc::clone(&submitter),
                    validator,
                    ChaCha8Rng::from_rng(&mut rng),
                ));
            }
        }
        sleep(Duration::from_millis(rng.random_range(100..400))).await;
    }
}

/// Sends random requests to all validators, including those that are down or recovering.
pub async fn generate_reads(submitter: Arc<Submitter>, reads_per_s: u32, mut rng: ChaCha8Rng) {
    let mut deadline = Instant::now();
    loop {
        deadline += Duration::from_secs(1) / reads_per_s;
        sleep_until(deadline).await;
        let validator = rng.random_range(0..submitter.session.network.endpoints.len() as u32);
        tokio::spawn(send_random_request(
            Arc::clone(&submitter),
            validator,
            ChaCha8Rng::from_rng(&mut rng),
        ));
    }
}

async fn send_random_request(submitter: Arc<Submitter>, validator: u32, mut rng: ChaCha8Rng) {
    let session = &submitter.session;
    let Some(batch) = submitter.sample_resolved_batch(&mut rng) else {
        return;
    };
    let BatchInfo {
        key,
        digest,
        transfer_count,
        scheduled_us,
        ..
    } = batch.info;
    let max_height = session.get_max_height();
    let height = if rng.random() {
        rng.random_range(0..=max_height)
    } else {
        max_height.saturating_sub(rng.random_range(0..8))
    };
    let account = session.traffic.sample_account(&mut rng);
    let provable_blocks = *session.provable_blocks.lock();
    if let Some(blocks) = provable_blocks.filter(|_| rng.random_ratio(1, 20)) {
        let request = Request::Range(blocks.sample_target(session, key, account, &mut rng));
        session
            .send_request(validator, request, blocks.last.height, None)
            .await;
        return;
    }
    let request = match rng.random_range(0..1000) {
        0..100 => {
            submitter.submit_batch(validator, &batch, &mut rng).await;
            return;
        }
        100..250 => Request::BatchStatus { key, digest },
        250..320 => Request::Headers(height),
        320..340 => Request::Block(height),
        340..380 => Request::Supply,
        380..410 => Request::Proof(ProofTarget::Transfer(
            key,
            rng.random_range(0..transfer_count),
        )),
        410..416 => Request::Proof(ProofTarget::Batch(key)),
        416..422 => Request::Proof(ProofTarget::Block(height)),
        422..428 => Request::Proof(ProofTarget::Balance(account)),
        428..436 => Request::Statement {
            account,
            from_height: height,
        },
        436..440 => Request::Feed {
            filter: FeedFilter::Account(account),
            cursor: (height, rng.random_range(0..50)),
        },
        440..445 => Request::Evidence,
        445..455 if session.traffic.has_version_3 => Request::Feed {
            filter: FeedFilter::Reference(sample_recurring_reference(&mut rng, scheduled_us)),
            cursor: (0, 0),
        },
        _ => Request::Account(account),
    };
    let min_height = if rng.random_ratio(1, 3) {
        max_height
    } else {
        0
    };
    session
        .send_request(validator, request, min_height, None)
        .await;
}

/// Follows the feed from the current height, and carries its cursor from validator to validator.
pub async fn consume_feed(submitter: Arc<Submitter>, filter: FeedFilter, mut rng: ChaCha8Rng) {
    let session = &submitter.session;
    let mut validator = session.select_validator(&mut rng).await;
    let mut cursor = (session.get_max_height(), 0);
    loop {
        match session
            .send_request(validator, Request::Feed { filter, cursor }, 0, None)
            .await
            .response
        {
            Response::Entries { next_cursor, .. } if session.is_honest(validator) => {
                cursor = next_cursor;
                // Most pages reuse the connection, whose congestion window is already open.
                if rng.random_ratio(7, 8) {
                    continue;
                }
            }
            _ => sleep(Duration::from_millis(100)).await,
        }
        validator = session.select_validator(&mut rng).await;
    }
}
