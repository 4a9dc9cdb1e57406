//! Takes peers' batches and offers, and bounds what each peer can make this validator spend.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use saltmarsh_ledger::{Admission, BatchError, Need, PeerAdmission, Source, SubmitError};
use saltmarsh_types::{Batch, ParticipantId, TokenBucket, ValidatorId};

use super::Step;
use super::message::{
    BatchRequest, MAX_OFFER_COUNT, MESSAGE_SPLIT_BYTES, Offer, Pace, RelayMessage, count_bytes,
};

/// The batches that are verified together, between two checks of their sender's limits.
const VERIFICATION_CHUNK_LENGTH: usize = 32;
/// Verification time is about proportional to size. Deriving a validator set takes as long as this many bytes.
const VALIDATOR_SET_COST_BYTES: usize = 70_000;

/// A validator that does not lead answers only the offers that race with the start of its term.
const NON_LEADER_OFFER_COST: usize = 16;
/// Clients submit a late batch to further validators, so each new batch earns a grant for this many duplicates.
const RESUBMISSION_COUNT: usize = 2;
/// The offers of a long round trip.
const MAX_REQUESTED_KEY_COUNT: usize = 4 * MAX_OFFER_COUNT;

#[derive(Default)]
struct PeerUsage {
    bytes: TokenBucket,
    /// The bytes whose verification added no batch with time left to execute.
    wasted_bytes: TokenBucket,
    offers: TokenBucket,
    /// What the peer was granted and has not sent.
    granted_bytes: usize,
    /// When the peer last sent a batch, or got a grant while it owed nothing.
    grant_progress_at: Duration,
    /// The latest requests, oldest first, except those whose answer was not new.
    requests: VecDeque<BatchRequest>,
    /// The lane's grants for duplicates, except for those requested with [`Pace::Granted`].
    duplicate_bytes: TokenBucket,
    /// The duplicates that the peer forwarded without a request.
    unasked_duplicate_bytes: TokenBucket,
    /// The further such bytes that its new batches have earned.
    duplicate_credit_bytes: usize,
}

impl PeerUsage {
    /// Returns the bytes that the lane grants the peer for `size_bytes` of new batches.
    fn earn_new_grant(&mut self, step: &Step, size_bytes: usize) -> usize {
        let duplicate_bytes = self
            .duplicate_bytes
            .set_limit(step.limits.peer_share(), step.now);
        let extra_bytes =
            (RESUBMISSION_COUNT * size_bytes).min(duplicate_bytes.count_tokens(step.now));
        duplicate_bytes.consume_tokens(extra_bytes, step.now);
        self.duplicate_credit_bytes =
            (self.duplicate_credit_bytes + size_bytes).min(step.limits.max_duplicate_credit());
        size_bytes + extra_bytes
    }

    /// Returns whether the lane grants the bytes of `batch`, which is not new, because it was requested.
    fn earn_requested_grant(&mut self, step: &Step, batch: &Batch) -> bool {
        let index = self
            .requests
            .iter()
            .rposition(|request| request.key == batch.key());
        let request = index.and_then(|index| self.requests.remove(index));
        request.is_some_and(|request| {
            request.pace == Pace::Granted
                || (self.duplicate_bytes)
                    .set_limit(step.limits.peer_share(), step.now)
                    .try_consume_tokens(batch.encoding().len(), step.now)
        })
    }

    /// A leader takes more than the guaranteed rate from a peer that wastes little. A participant can
    /// make an honest peer waste verification, so waste does not stop the guaranteed rate.
    fn is_admitted(&self, step: &Step) -> bool {
        self.bytes.has_token(step.now) || (step.is_leader && self.wasted_bytes.has_token(step.now))
    }
}

#[derive(Default)]
pub(super) struct Intake {
    peers: BTreeMap<ValidatorId, PeerUsage>,
    /// The bytes that were granted, or received without a grant.
    inbound_bytes: TokenBucket,
    /// The lane's grants in advance, which false offers can earn too.
    read_grant_bytes: TokenBucket,
    /// The lane's grants for duplicates during a handover.
    handover_bytes: TokenBucket,
}

impl Intake {
    /// Charges `peer` for a message of `size_bytes`, and returns whether to decode it.
    pub fn admit_message(&mut self, step: &Step, peer: ValidatorId, size_bytes: usize) -> bool {
        let usage = self.peers.entry(peer).or_default();
        usage
            .bytes
            .set_limit(step.limits.received_bytes(), step.now);
        usage
            .wasted_bytes
            .set_limit(step.limits.received_bytes(), step.now);
        usage.bytes.try_consume_tokens(size_bytes, step.now) || usage.is_admitted(step)
    }

    pub fn charge_waste(&mut self, step: &Step, peer: ValidatorId, size_bytes: usize) {
        self.peers
            .entry(peer)
            .or_default()
            .wasted_bytes
            .consume_tokens(size_bytes, step.now);
    }

    /// Verifies `batches` into the mempool. Returns the duplicates and expired batches that earned no read grant.
    pub fn insert_batches<'a>(
        &mut self,
        step: &mut Step,
        peer: ValidatorId,
        batches: &'a [Batch],
    ) -> Vec<&'a Batch> {
        let (usage, size_bytes) = (self.peers.entry(peer).or_default(), count_bytes(batches));
        let inbound_bytes = self
            .inbound_bytes
            .set_limit(step.limits.total_grants(), step.now);
        inbound_bytes.try_consume_tokens(size_bytes.saturating_sub(usage.granted_bytes), step.now);
        usage.granted_bytes = usage.granted_bytes.saturating_sub(size_bytes);
        usage.grant_progress_at = step.now;

        let (mut refusals, mut duplicates, mut invalid_count) = (Vec::new(), Vec::new(), 0);
        let (mut new_bytes, mut requested_bytes) = (0, 0);
        for chunk in batches.chunks(VERIFICATION_CHUNK_LENGTH) {
            let admissions = step
                .mempool
                .receive_batches(chunk, Source::Peer, step.now_ms);
            for (batch, admission) in chunk.iter().zip(admissions) {
                let size_bytes = batch.encoding().len();
                let is_new =
                    admission.result == Ok(Admission::Inserted) && !step.is_expiring(batch);
                let is_refused = matches!(
                    admission.result,
                    Err(SubmitError::Overloaded { .. }
                        | SubmitError::Invalid(BatchError::NotYetValid { .. }))
                );
                invalid_count += usize::from(matches!(
                    admission.result,
                    Err(SubmitError::Invalid(
                        BatchError::InvalidSignature(_) | BatchError::InvalidPossessionProof(_)
                    ))
                ));
                if step.is_leader && is_refused {
                    refusals.push(BatchRequest {
                        key: batch.key(),
                        pace: Pace::Deferred,
                    });
                }
                // A false offer earns a request too, but its answer fails verification.
                let is_invalid = admission.result.is_err() && admission.needed_verification;
                if is_new {
                    new_bytes += size_bytes;
                } else if !is_invalid && usage.earn_requested_grant(step, batch) {
                    requested_bytes += size_bytes;
                } else if !is_refused && !was_verified(&admission) {
                    duplicates.push(batch);
                }
                if !was_verified(&admission) {
                    continue;
                }
                step.output.verification_count += 1;
                let mut cost_bytes = size_bytes;
                if batch.key().participant == ParticipantId::GOVERNANCE {
                    usage
                        .bytes
                        .consume_tokens(VALIDATOR_SET_COST_BYTES, step.now);
                    cost_bytes += VALIDATOR_SET_COST_BYTES;
                }
                if !is_new {
                    usage.wasted_bytes.consume_tokens(cost_bytes, step.now);
                }
            }
            if !usage.wasted_bytes.has_token(step.now) && !usage.bytes.has_token(step.now) {
                break;
            }
        }
        let granted_bytes = usage.earn_new_grant(step, new_bytes) + requested_bytes;
        if granted_bytes > 0 {
            step.output.read_grants.push((peer, granted_bytes));
        }
        // Otherwise the peer would expect them in the next block.
        for requests in refusals.chunks(MAX_OFFER_COUNT) {
            step.send_message(peer, RelayMessage::Requests(requests.to_vec()));
        }
        if invalid_count > 0 {
            step.output
                .invalid_signature_counts
                .push((peer, invalid_count));
        }
        duplicates
    }

    /// Tells `peer` the participants of the forwarded `duplicates` that exceed its limit and its credit. Otherwise
    /// a participant that submits each batch to every validator would exhaust the lane's read budget, and delay all others.
    /// While this validator `expects_duplicates`, all peers together may also repeat the chain's payload.
    pub fn report_duplicates(
        &mut self,
        step: &mut Step,
        peer: ValidatorId,
        duplicates: &[&Batch],
        expects_duplicates: bool,
    ) {
        let usage = self.peers.entry(peer).or_default();
        let bucket = usage
            .unasked_duplicate_bytes
            .set_limit(step.limits.unasked_duplicates(), step.now);
        let handover_bytes = self
            .handover_bytes
            .set_limit(step.limits.handover_duplicates(), step.now);
        let mut participants = BTreeSet::new();
        for batch in duplicates {
            let size_bytes = batch.encoding().len();
            // On a cold connection, batches reach a successor after the leader's blocks that contain them.
            if expects_duplicates && handover_bytes.try_consume_tokens(size_bytes, step.now) {
                step.output.read_grants.push((peer, size_bytes));
                continue;
            }
            if size_bytes <= bucket.count_tokens(step.now) {
                bucket.consume_tokens(size_bytes, step.now);
                continue;
            }
            if let Some(credit_bytes) = usage.duplicate_credit_bytes.checked_sub(size_bytes) {
                usage.duplicate_credit_bytes = credit_bytes;
                step.output.read_grants.push((peer, size_bytes));
                continue;
            }
            participants.insert(batch.key().participant);
            // The duplicates that `peer` sends until the report arrives must not delay its other messages.
            if usage
                .duplicate_bytes
                .try_consume_tokens(size_bytes, step.now)
            {
                step.output.read_grants.push((peer, size_bytes));
            }
        }
        for participant in participants {
            step.send_message(peer, RelayMessage::Duplicates(participant));
        }
    }

    /// Requests the offered batches that the mempool needs, from every peer that offers them, so that no
    /// faulty peer can delay one by offering it first.
    pub fn handle_offers(&mut self, step: &mut Step, peer: ValidatorId, offers: &[Offer]) {
        let (usage, now, limits) = (self.peers.entry(peer).or_default(), step.now, step.limits);
        let cost = offers.len()
            * if step.is_leader {
                1
            } else {
                NON_LEADER_OFFER_COST
            };
        if !usage
            .offers
            .set_limit(limits.received_offers(), now)
            .try_consume_tokens(cost, now)
        {
            return;
        }
        if usage.granted_bytes == 0 || now >= usage.grant_progress_at + limits.retention() {
            (usage.granted_bytes, usage.grant_progress_at) = (0, now);
        }
        let inbound_bytes = self.inbound_bytes.set_limit(limits.total_grants(), now);
        self.read_grant_bytes.set_limit(limits.own_grants(), now);
        let mut requests = Vec::new();
        for &Offer { key, size } in offers {
            let may_grant = step.is_leader
                && (usage.granted_bytes + size.size_bytes) as u64 <= limits.own_grants().burst;
            let pace = match step.mempool.get_need(&key, size) {
                Need::None => continue,
                Need::Later => Pace::Deferred,
                Need::Now
                    if may_grant && inbound_bytes.try_consume_tokens(size.size_bytes, now) =>
                {
                    usage.granted_bytes += size.size_bytes;
                    // The request then already advertises the window for the batch.
                    if size.size_bytes > MESSAGE_SPLIT_BYTES
                        && self
                            .read_grant_bytes
                            .try_consume_tokens(size.size_bytes, now)
                    {
                        step.output.read_grants.push((peer, size.size_bytes));
                    }
                    Pace::Granted
                }
                Need::Now => Pace::Limited,
            };
            requests.push(BatchRequest { key, pace });
        }
        if !requests.is_empty() {
            let is_due = |request: &&BatchRequest| request.pace != Pace::Deferred;
            usage.requests.extend(requests.iter().filter(is_due));
            let excess_count = usage.requests.len().saturating_sub(MAX_REQUESTED_KEY_COUNT);
            usage.requests.drain(..excess_count);
            step.send_message(peer, RelayMessage::Requests(requests));
        }
    }
}

/// The checks of time precede verification, and honest peers' batches often fail them.
fn was_verified(admission: &PeerAdmission) -> bool {
    admission.needed_verification
        && !matches!(
            admission.result,
            Err(SubmitError::Invalid(
                BatchError::Expired { .. } | BatchError::NotYetValid { .. }
            ))
        )
}
