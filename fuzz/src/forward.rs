//! Messages of the batch lane: decoding, and their handling by a leader and by another validator.

use std::sync::Arc;

use saltmarsh_engine::{
    BatchRelay, BatchRequest, Now, Offer, Pace, PeerEvent, RelayChannel, RelayMessage,
};
use saltmarsh_ledger::{Mempool, MempoolLimits};
use saltmarsh_types::{Decode, Encode, ValidatorId, View};

use crate::{SAMPLE, build_ledger, decode_canonical, get_timestamp_ms};

pub fn check_input(input: &[u8]) {
    if decode_canonical::<RelayMessage>(input).is_none() {
        return;
    }
    let (ledger, [own_id, peer]) = (build_ledger(), [0, 1].map(ValidatorId));
    let now = Now {
        unix_ms: get_timestamp_ms(),
        ..Now::default()
    };
    for leader in [own_id, peer] {
        let mempool = Arc::new(Mempool::new(ledger.get_reader(), MempoolLimits::default()));
        let channel = RelayChannel {
            leader: Some(leader),
            ..RelayChannel::default()
        };
        let mut relay = BatchRelay::new(own_id, mempool.clone(), Arc::new(channel.into()), 0);
        relay.handle_event(PeerEvent::Connected(peer));
        relay.handle_event(PeerEvent::Message(peer, input.to_vec().into()));
        for (_, message) in relay.step(now).messages {
            assert_eq!(RelayMessage::from_bytes(message.to_bytes()), Ok(message));
        }
        let parent = ledger.get_finalized_digest();
        ledger.build_block(&parent, View(1), now.unix_ms, &mempool, usize::MAX);
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let messages = SAMPLE.chain.blocks.iter().flat_map(|block| {
        let requests = block.batches.iter().map(|batch| BatchRequest {
            key: batch.key(),
            pace: Pace::Granted,
        });
        [
            RelayMessage::Forwarded(block.batches.clone()),
            RelayMessage::Shared(block.batches.clone()),
            RelayMessage::Offers(block.batches.iter().map(Offer::from_batch).collect()),
            RelayMessage::Requests(requests.collect()),
        ]
    });
    messages.map(|message| message.to_bytes()).collect()
}
