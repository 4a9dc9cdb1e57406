//! Answering peers' repair requests within per-peer rate limits (C4).

use saltmarsh_types::{Bitmap, Certificate, Digest, ValidatorIndex, Vote, VoteKind};

use super::Consensus;
use crate::Body;

/// How many of the largest blocks f peers together can make this validator encode and send per second.
const MAX_FAULTY_BLOCK_RESPONSES_PER_S: u64 = 6;

impl Consensus {
    /// Sends the signatures that complete the certificate of the kind and view of `vote`. A request
    /// for a finalization is answered with the highest one.
    pub(super) fn send_signatures(
        &mut self,
        peer: ValidatorIndex,
        vote: Vote,
        held_signers: &Bitmap,
    ) {
        let now = self.now.monotonic;
        if !self.peers[peer.as_usize()]
            .certificate_limiter
            .admit_request(now)
        {
            self.counters.refused_requests += 1;
            return;
        }
        let certificate = match vote.kind {
            VoteKind::Finalize => self
                .finalization
                .as_ref()
                .filter(|certificate| certificate.vote.view >= vote.view),
            kind => self.get_certificate(kind, vote.view),
        };
        let Some(certificate) = certificate else {
            return;
        };
        let held_signers = if certificate.vote == vote {
            held_signers
        } else {
            &Bitmap::default()
        };
        let missing_count = self.quorum().saturating_sub(held_signers.len());
        let signatures = certificate
            .list_signatures()
            .filter(|(signer, _)| !held_signers.contains(*signer));
        let response = Certificate::assemble(
            certificate.vote,
            certificate.scheme,
            signatures.take(missing_count),
        );
        self.peers[peer.as_usize()]
            .certificate_limiter
            .charge_bytes(now, response.signatures.len());
        self.send_to_peer(peer, Body::Signatures(response));
    }

    /// Sends the header of block `digest`, and as many shards as `peer` still needs to decode it.
    pub(super) fn send_shards(
        &mut self,
        peer: ValidatorIndex,
        digest: &Digest,
        held_shards: &Bitmap,
    ) {
        let limiter = &mut self.peers[peer.as_usize()].block_limiter;
        if !limiter.admit_request(self.now.monotonic) {
            self.counters.refused_requests += 1;
            return;
        }
        let block = match self.candidates.get(digest) {
            Some(candidate) => candidate.get_block(),
            None => self
                .recent_blocks
                .iter()
                .find(|entry| entry.0 == *digest)
                .map(|entry| entry.1.clone()),
        };
        let Some(block) = block else { return };
        // The whole payload is charged, because the whole payload is encoded again.
        let max_cost_s =
            1 + self.config.validators.max_faulty() as u64 / MAX_FAULTY_BLOCK_RESPONSES_PER_S;
        limiter.charge_bytes_up_to(self.now.monotonic, block.payload.len(), max_cost_s);
        let dispersal = self.coder.encode_payload(&block.payload);
        let missing_count = self
            .coder
            .get_required_count(&block.header)
            .saturating_sub(held_shards.len());
        let indexes = self
            .config
            .validators
            .list_indexes()
            .filter(|&index| !held_shards.contains(index));
        let shards = indexes
            .take(missing_count)
            .filter_map(|index| dispersal.get_shard(index))
            .collect();
        self.send_to_peer(
            peer,
            Body::Shards {
                header: Box::new(block.header),
                shards,
            },
        );
    }
}
