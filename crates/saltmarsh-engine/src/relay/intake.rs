//! Takes peers' batches and offers, and bounds what each peer can make this validator spend.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use saltmarsh_ledger::{Admission, BatchError, Need, PeerAdmission, Source, SubmitError};
use saltmarsh_types::{Batch, ParticipantId, TokenBucket, ValidatorId};

use super::Step;
use super::credits::DuplicateCredits;
use super::message::{
    BatchRequest, MAX_OFFER_COUNT, MESSAGE_SPLIT_BYTES, Offer, Pace, RelayMessage, count_bytes,
};

/// The batches that are verified together, between two checks of their sender's limits.
const VERIFICATION_CHUNK_LENGTH: usize = 16;
/// Verification time is about proportional to size. Deriving a validator set takes as long as this many bytes.
const VALIDATOR_SET_COST_BYTES: usize = 70_000;

/// A validator that does not lead answers only the offers that race with the start of its term.
const NON_LEADER_OFFER_COST: usize = 16;
/// Clients submit a late batch to further validators, so each new batch earns a grant for this many duplicates.
pub(super) const RESUBMISSION_COUNT: usize = 2;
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
    duplicate_credits: DuplicateCredits,
}

impl PeerUsage {
    /// Returns the bytes that the lane grants the peer for `batch`.
    fn earn_read_grant(&mut self, step: &Step, batch: &Batch, admission: &PeerAdmission) -> usize {
        let (size_bytes, now) = (batch.encoding().len(), step.now);
        let duplicate_bytes = self
            .duplicate_bytes
            .set_limit(step.limits.equal_share(), now);
        if admission.result == Ok(Admission::Inserted) && !step.is_expiring(batch) {
            let extra_bytes =
                (RESUBMISSION_COUNT * size_bytes).min(duplicate_bytes.count_tokens(now));
            duplicate_bytes.consume_tokens(extra_bytes, now);
            if step.is_leader {
                self.duplicate_credits.record_new_batch(step, batch);
            }
            return size_bytes + extra_bytes;
        }
        // A false offer earns a request too, but its answer fails verification.
        if admission.result.is_err() && admission.needed_verification {
            return 0;
        }
        let index = self
            .requests
            .iter()
            .rposition(|request| request.key == batch.key());
        let is_expected = index
            .and_then(|index| self.requests.remove(index))
            .is_some_and(|request| {
                request.pace == Pace::Granted || duplicate_bytes.try_consume_tokens(size_bytes, now)
            });
        size_bytes * usize::from(is_expected)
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
    /// The duplicates that were charged to any [`PeerUsage::duplicate_credits`].
    credited_duplicate_bytes: TokenBucket,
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

        let source = if step.is_leader {
            Source::PeerOfLeader
        } else {
            Source::Peer
        };
        let (mut refusals, mut duplicates, mut invalid_count) = (Vec::new(), Vec::new(), 0);
        for chunk in batches.chunks(VERIFICATION_CHUNK_LENGTH) {
            for (batch, admission) in
                chunk
                    .iter()
                    .zip(step.mempool.receive_batches(chunk, source, step.now_ms))
            {
                let is_inserted = admission.result == Ok(Admission::Inserted);
                invalid_count += usize::from(matches!(
                    admission.result,
                    Err(SubmitError::Invalid(
                        BatchError::InvalidSignature(_) | BatchError::InvalidPossessionProof(_)
                    ))
                ));
                let is_refused = matches!(
                    admission.result,
                    Err(SubmitError::Overloaded { .. }
                        | SubmitError::Invalid(BatchError::NotYetValid { .. }))
                );
                if step.is_leader && is_refused {
                    refusals.push(BatchRequest {
                        key: batch.key(),
                        pace: Pace::Deferred,
                    });
                }
                match usage.earn_read_grant(step, batch, &admission) {
                    0 => duplicates
                        .extend((!is_refused && !was_verified(&admission)).then_some(batch)),
                    byte_count => step.output.read_grants.push((peer, byte_count)),
                }
                if !was_verified(&admission) {
                    continue;
                }
                step.output.verification_count += 1;
                let extra_bytes = VALIDATOR_SET_COST_BYTES
                    * usize::from(batch.key().participant == ParticipantId::GOVERNANCE);
                usage.bytes.consume_tokens(extra_bytes, step.now);
                if !is_inserted || step.is_expiring(batch) {
                    usage
                        .wasted_bytes
                        .consume_tokens(batch.encoding().len() + extra_bytes, step.now);
                }
            }
            if !usage.wasted_bytes.has_token(step.now) && !usage.bytes.has_token(step.now) {
                break;
            }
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
    pub fn report_duplicates(&mut self, step: &mut Step, peer: ValidatorId, duplicates: &[&Batch]) {
        let usage = self.peers.entry(peer).or_default();
        let bucket = usage
            .unasked_duplicate_bytes
            .set_limit(step.limits.unasked_duplicates(), step.now);
        let credited_bytes = self
            .credited_duplicate_bytes
            .set_limit(step.limits.credited_duplicates(), step.now);
        let mut participants = BTreeSet::new();
        for batch in duplicates {
            let size_bytes = batch.encoding().len();
            if size_bytes <= bucket.count_tokens(step.now) {
                bucket.consume_tokens(size_bytes, step.now);
                continue;
            }
            if credited_bytes.has_token(step.now)
                && usage.duplicate_credits.try_charge_duplicate(step, batch)
            {
                credited_bytes.consume_tokens(size_bytes, step.now);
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
