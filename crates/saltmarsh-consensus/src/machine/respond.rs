//! Answering peers' repair requests within the response budget (C4), and the sizes of honest peers'
//! messages (C10).

use saltmarsh_types::{
    Bitmap, Certificate, Digest, Encode, HEADER_BYTES, Header, Parameters, ValidatorIndex,
    ValidatorSet, Vote, VoteKind,
};

use super::Consensus;
use crate::Body;
use crate::repair::ResponseKind;

/// Covers a message's framing, TLS record, status, vote and signer bitmap.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// Faulty validators can use all of this rate (`journal/inbound-capacity.md`).
const MIN_READ_BYTES_PER_S: u64 = 1 << 20;

/// Returns the bytes per second that a validator reads from all peers without a grant. Above the default
/// capacity, that is the rate of one peer's shards for the added payload.
pub fn compute_read_rate(validators: &ValidatorSet) -> u64 {
    let added_rate = (validators.parameters().max_payload_bytes_per_s)
        .saturating_sub(Parameters::default().max_payload_bytes_per_s);
    (added_rate / (validators.max_faulty() as u64 + 1)).max(MIN_READ_BYTES_PER_S)
}

impl Consensus {
    /// Returns the size of a shard of `payload_bytes` with its index, lengths and path, at most.
    fn get_encoded_shard_bytes(&self, payload_bytes: usize) -> usize {
        let validators = &self.config.validators;
        let path_length = validators.validator_count().next_power_of_two().ilog2() as usize;
        payload_bytes.div_ceil(self.payloads.required_shard_count())
            + (path_length + 1) * size_of::<Digest>()
    }

    /// Returns the known headers of the unfinalized blocks that an honest validator has voted for.
    pub fn list_supported_headers(&self) -> impl Iterator<Item = &Header> {
        self.payloads.list_candidate_headers()
    }

    /// Returns the size of an honest peer's two votes for the block of `header`, with a shard of twice its size.
    /// The shards of the next block can precede its proposal, and that block can be larger (L6).
    pub fn get_expected_vote_bytes(&self, header: &Header) -> usize {
        2 * (self.config.validators.scheme().signature_size() + MESSAGE_OVERHEAD_BYTES)
            + 2 * self.get_encoded_shard_bytes(header.payload_size as usize)
    }

    /// Returns the size of the response that `body` asks for, if it is a repair request.
    pub fn get_expected_response_bytes(&self, body: &Body) -> Option<usize> {
        let validators = &self.config.validators;
        let content_bytes = match body {
            Body::CertificateRequest { held_signers, .. } => {
                validators.quorum().saturating_sub(held_signers.len())
                    * validators.scheme().signature_size()
            }
            Body::BlockRequest {
                digest,
                held_shards,
            } => {
                let payload_bytes = self
                    .payloads
                    .get_header(digest)
                    .map_or(self.window.get_admitted_bytes(), |header| {
                        header.payload_size as usize
                    });
                let shard_bytes = self.get_encoded_shard_bytes(
                    payload_bytes.min(self.config.validators.get_max_block_bytes()),
                );
                let missing_count = self
                    .payloads
                    .required_shard_count()
                    .saturating_sub(held_shards.len());
                HEADER_BYTES + missing_count * shard_bytes
            }
            _ => return None,
        };
        Some(MESSAGE_OVERHEAD_BYTES + content_bytes)
    }

    pub(super) fn admit_request(&mut self, peer: ValidatorIndex) -> bool {
        if let Err(offense) = self
            .requests
            .record_received_request(self.clock.now(), peer)
        {
            self.suspend_peer(peer, offense);
            return false;
        }
        let is_admitted = self.budget.admit_request(self.clock.now(), peer);
        self.count_refusal(is_admitted)
    }

    /// Returns `is_admitted`.
    fn count_refusal(&mut self, is_admitted: bool) -> bool {
        self.counters.refused_requests += u64::from(!is_admitted);
        is_admitted
    }

    fn admit_block(&mut self, peer: ValidatorIndex, digest: Digest, byte_count: usize) -> bool {
        let is_admitted = self
            .budget
            .admit_block(self.clock.now(), peer, digest, byte_count);
        self.count_refusal(is_admitted)
    }

    pub(super) fn send_response(&mut self, peer: ValidatorIndex, body: Body) {
        let (now, byte_count) = (self.clock.now(), body.to_bytes().len());
        let is_admitted =
            self.budget
                .admit_response(now, peer, ResponseKind::Signatures, byte_count);
        if self.count_refusal(is_admitted) {
            self.requests.record_sent_response(peer);
            self.send_to_peer(peer, body);
        }
    }

    /// Sends the signatures that complete a certificate of the kind of `vote`: the notarization of
    /// its view, the lowest nullification of its term, or a finalization at or above its view.
    pub(super) fn send_signatures(
        &mut self,
        peer: ValidatorIndex,
        vote: Vote,
        held_signers: &Bitmap,
    ) {
        if !self.admit_request(peer) {
            return;
        }
        let certificate = match vote.kind {
            VoteKind::Notarize => self.certificates.get_certificate(vote.kind, vote.view),
            VoteKind::Nullify => {
                let last_view = self.layout.get_next_term_start(vote.view).previous();
                self.certificates.get_certificate(vote.kind, last_view)
            }
            // The requested one needs the fewest signatures.
            VoteKind::Finalize => self
                .certificates
                .find_finalization(vote)
                .or(self.certificates.get_certificate(vote.kind, vote.view)),
        };
        let Some(certificate) = certificate else {
            return;
        };
        let held_signers = if certificate.vote == vote {
            held_signers
        } else {
            &Bitmap::default()
        };
        let missing_count = self
            .config
            .validators
            .quorum()
            .saturating_sub(held_signers.len());
        let signatures = certificate
            .list_signatures()
            .filter(|(signer, _)| !held_signers.contains(*signer));
        let response = Certificate::assemble(
            certificate.vote,
            certificate.scheme,
            signatures.take(missing_count),
        );
        self.send_response(peer, Body::Signatures(response));
    }

    /// Answers a request for block `digest`. If that leaves `peer` without its payload, it also gets the shard
    /// that a retransmission has omitted and paid for (C1).
    pub(super) fn send_shards(
        &mut self,
        peer: ValidatorIndex,
        digest: &Digest,
        held_shards: &Bitmap,
    ) {
        if !self.admit_request(peer) {
            return;
        }
        self.subscriptions
            .record_block_request(peer, self.pacemaker.term());
        if !self.send_block_response(peer, digest, held_shards)
            && let Some(body) = self.take_omitted_shard(peer, digest)
        {
            self.send_to_peer(peer, body);
        }
    }

    /// Sends the header of block `digest` and, if its payload is held, as many shards as `peer`
    /// still needs to decode it. Returns whether `peer` can then decode it.
    fn send_block_response(
        &mut self,
        peer: ValidatorIndex,
        digest: &Digest,
        held_shards: &Bitmap,
    ) -> bool {
        let Some(header) = self.payloads.get_header(digest).cloned() else {
            return false;
        };
        let missing_count = self
            .payloads
            .coder()
            .get_required_count(&header)
            .saturating_sub(held_shards.len());
        let is_urgent = self.budget.is_urgent_block(self.clock.now(), peer, *digest);
        let mut shards = Vec::new();
        // The whole payload is charged, because the whole payload is encoded again.
        if let Some(block) = self
            .payloads
            .get_block(digest)
            .filter(|_| missing_count > 0)
            && self.admit_block(peer, *digest, block.payload.len())
        {
            let dispersal = self.payloads.coder().encode_payload(&block.payload);
            let indexes = self
                .config
                .validators
                .list_indexes()
                .filter(|&index| !held_shards.contains(index));
            shards.extend(
                indexes
                    .take(missing_count)
                    .filter_map(|index| dispersal.get_shard(index)),
            );
        }
        let charged_shards = shards.iter().filter(|_| !is_urgent);
        let path_bytes: usize = charged_shards.map(|shard| shard.path.len()).sum();
        self.budget
            .charge_bytes(self.clock.now(), peer, header.to_bytes().len() + path_bytes);
        self.requests.record_sent_response(peer);
        let is_decodable = shards.len() == missing_count;
        self.send_to_peer(
            peer,
            Body::Shards {
                header: Box::new(header),
                shards,
            },
        );
        is_decodable
    }
}
