//! A follower's choice between a slow source and a current one.

use std::time::Duration;

use saltmarsh_types::testing::certify_header;
use saltmarsh_types::{Encode, Epoch, Height, ValidatorId};

use super::network::{BLOCKS, NETWORK, build_config, get_now, open_chain};
use crate::sync::{FollowerMessage, Response, Step, Subscription};

const SLOW_SOURCE: ValidatorId = ValidatorId(1);

/// The slow source supplies one block per 700 ms, of a chain that has one per 100 ms. With
/// `should_queue_message`, it also sends a message that cannot be imported.
fn is_slow_source_replaced(should_queue_message: bool) -> bool {
    let (mut chain, mut subscription) = (open_chain(), Subscription::default());
    for (index, block) in (0..).zip(&BLOCKS[..20]) {
        (chain.import_blocks(std::slice::from_ref(block), None)).unwrap();
        let now = get_now(index * Duration::from_millis(700));
        let mut step = Step::read_state(&build_config().sync, chain.services(), now, 0);
        step.tip_changed_at = now.monotonic;
        step.claims.insert(SLOW_SOURCE, step.tip.height.next());
        step.claims.insert(ValidatorId(2), Height(900));
        subscription.update_stream(&mut step, false);
        if subscription.source() != Some(SLOW_SOURCE) {
            return true;
        }
        if should_queue_message {
            let mut finalization = certify_header(NETWORK.validators(), &block.header);
            finalization.header.epoch = Epoch(1);
            let (items, path) = (vec![block.to_bytes().into()], Vec::new());
            let message = FollowerMessage::Blocks {
                id: 1,
                first_height: block.header.height,
                finalization: finalization.to_bytes().into(),
                range: Response::Range { items, path },
            };
            (subscription.handle_message(SLOW_SOURCE, message.to_bytes().into())).unwrap();
            assert!(subscription.take_blocks(&step).unwrap().is_none());
        }
    }
    false
}

#[test]
#[should_panic(expected = "the follower keeps its slow source")]
fn follower_replaces_a_slow_source_that_keeps_a_message_queued() {
    assert!(is_slow_source_replaced(false));
    assert!(
        is_slow_source_replaced(true),
        "the follower keeps its slow source"
    );
}
