//! The bytes that honest peers send on the consensus lane, which the transport reads at once (C10).

use saltmarsh_consensus::compute_read_rate;
use saltmarsh_types::ValidatorId;

use super::Voter;
use crate::{Chain, Destination, StepOutput};

/// What the caller lets the consensus lane read, before it sends the messages of a step.
#[derive(Default)]
pub struct ReadGrants {
    /// The rate of all other bytes, by the current parameters.
    pub ungranted_bytes_per_s: u64,
    /// The payload size of each block that is new in this step.
    pub payload_sizes: Vec<usize>,
    /// What every peer may send for those blocks.
    pub vote_bytes: usize,
    /// The responses that the step requests.
    pub response_bytes: Vec<(ValidatorId, usize)>,
}

impl Voter {
    /// Grants each view's votes once: when an honest validator is known to have voted, or else when its block
    /// is final. A validator that cannot vote must read the others' shards too, because their later votes follow them.
    pub fn compute_read_grants(&mut self, chain: &Chain, output: &StepOutput) -> ReadGrants {
        let mut grants = ReadGrants {
            ungranted_bytes_per_s: compute_read_rate(chain.validators()),
            ..ReadGrants::default()
        };
        let Ok(consensus) = &self.consensus else {
            return grants;
        };
        let final_headers = output.finalized.iter().map(|block| &block.header);
        for header in final_headers.chain(consensus.list_supported_headers()) {
            if self.granted_views.insert((header.epoch, header.view)) {
                grants.payload_sizes.push(header.payload_size as usize);
                grants.vote_bytes += consensus.get_expected_vote_bytes(header);
            }
        }
        if let Some(block) = output.finalized.last() {
            let lowest_view = (block.header.epoch, block.header.view.next());
            self.granted_views = self.granted_views.split_off(&lowest_view);
        }
        for (destination, message) in &output.messages {
            if let &Destination::Peer(peer) = destination
                && let Some(byte_count) = consensus.get_expected_response_bytes(&message.body)
            {
                grants.response_bytes.push((peer, byte_count));
            }
        }
        grants
    }
}
