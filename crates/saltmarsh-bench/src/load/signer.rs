//! Signs batches ahead of their scheduled times, on background threads with bounded queues.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::sync_channel;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use procfs::{Current, Meminfo};
use saltmarsh_crypto::{SecretKey, Signature};
use saltmarsh_types::{Batch, NetworkId, ParticipantId};

use crate::network::Network;
use crate::traffic::{BatchPlan, Traffic};

/// The share of the available memory that one generator's signed batches may take while they wait
/// for their time. A signature costs more CPU time than its submission, so signing during the load
/// would take cores from local validators.
const MAX_QUEUED_MEMORY_SHARE: f64 = 0.125;
const BYTES_PER_BATCH: f64 = 1000.0;
const BYTES_PER_TRANSFER: f64 = 80.0;
const CALIBRATION_BATCHES_PER_THREAD: usize = 256;
const ESTIMATE_MARGIN: f64 = 1.3;

pub struct BatchSigner {
    pub traffic: Traffic,
    /// This signer produces the batches of the participants whose home validator is one of these.
    pub validators: BTreeSet<usize>,
    /// The ingress validator of each participant's first batch. All generators derive the same map,
    /// so each participant has one client in the whole network.
    pub home_validators: BTreeMap<ParticipantId, usize>,
    /// The number of batches of each participant that has one.
    pub batch_counts: BTreeMap<ParticipantId, usize>,
    /// The batches of this signer, in order of time.
    pub plans: Vec<BatchPlan>,
    network_id: NetworkId,
    /// Indexed by participant.
    keys: Vec<SecretKey>,
    thread_count: usize,
    max_queued_count: usize,
}

impl BatchSigner {
    pub fn new(network: &Network, validators: BTreeSet<usize>) -> anyhow::Result<Self> {
        let batch_bytes =
            BYTES_PER_BATCH + BYTES_PER_TRANSFER * network.workload.traffic.batch_size.mean;
        let (traffic, mut home_validators) = (network.create_traffic(), BTreeMap::new());
        let mut batch_counts = BTreeMap::new();
        let is_own_plan = |plan: &BatchPlan| {
            let participant = traffic.get_signer(plan);
            *batch_counts.entry(participant).or_default() += 1;
            let entry = home_validators.entry(participant);
            validators.contains(entry.or_insert(plan.ingress))
        };
        let plans = Vec::from_iter(traffic.list_plans().filter(is_own_plan));
        let memory = Meminfo::current()?;
        let available_bytes = memory.mem_available.unwrap_or(memory.mem_free) as f64;
        let max_queued_count = (MAX_QUEUED_MEMORY_SHARE * available_bytes / batch_bytes) as usize;
        Ok(Self {
            traffic,
            home_validators,
            batch_counts,
            validators,
            network_id: *network.genesis.network_id(),
            keys: network.read_participant_keys()?,
            thread_count: super::count_cores(),
            max_queued_count: max_queued_count.min(plans.len()),
            plans,
        })
    }

    /// Returns how long [`Self::start_signing`] needs to fill its queues, from a timed sample.
    pub fn estimate_signing_time(&self) -> Duration {
        let count_per_thread = self.max_queued_count.div_ceil(self.thread_count);
        let sample_count = count_per_thread.clamp(1, CALIBRATION_BATCHES_PER_THREAD);
        let started_at = Instant::now();
        thread::scope(|scope| {
            for _ in 0..self.thread_count {
                scope.spawn(|| {
                    self.plans
                        .iter()
                        .take(sample_count)
                        .for_each(|plan| drop(self.sign_batch(plan, 0)))
                });
            }
        });
        started_at
            .elapsed()
            .mul_f64(ESTIMATE_MARGIN * count_per_thread as f64 / sample_count as f64)
    }

    /// Returns the signed batches in order of time. Dropping the iterator ends the threads.
    pub fn start_signing<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        start_unix_ms: u64,
    ) -> impl Iterator<Item = (BatchPlan, Batch)> + use<> {
        let start_thread = |thread_index| {
            let (sender, receiver) =
                sync_channel(self.max_queued_count.div_ceil(self.thread_count));
            scope.spawn(move || {
                let mut plans = self
                    .plans
                    .iter()
                    .copied()
                    .skip(thread_index)
                    .step_by(self.thread_count);
                plans
                    .try_for_each(|plan| sender.send((plan, self.sign_batch(&plan, start_unix_ms))))
            });
            receiver
        };
        let receivers: Vec<_> = (0..self.thread_count).map(start_thread).collect();
        (0..receivers.len())
            .cycle()
            .map_while(move |index| receivers[index].recv().ok())
    }

    fn sign_batch(&self, plan: &BatchPlan, start_unix_ms: u64) -> Batch {
        let batch = self.traffic.build_batch(plan, start_unix_ms);
        let mut message = batch
            .attach_signature(Signature::new())
            .get_signing_message(&self.network_id);
        if !plan.has_valid_signature {
            // A real signature of another message is well formed, so it costs a whole verification.
            message.push(0);
        }
        batch.attach_signature(self.keys[batch.key.participant.0 as usize].sign(&message))
    }
}
