//! A validator whose vote the quorum needs obtains its missing blocks from the remaining peers, even
//! if it holds a certificate that they lack.

use std::rc::Rc;
use std::time::Duration;

use saltmarsh_consensus::{Body, Term, TermLayout};
use saltmarsh_engine::EngineConfig;
use saltmarsh_engine::sync::{Request, SyncMessage};
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, Payload};
use saltmarsh_types::{Height, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(20);

fn drop_if(should_drop: bool) -> FilterAction {
    if should_drop {
        FilterAction::Drop
    } else {
        FilterAction::Deliver
    }
}

fn is_certificate_response(payload: &Payload) -> bool {
    matches!(payload.get_body(), Some(Body::Signatures(_)))
}

fn is_download_request(payload: &Payload) -> bool {
    matches!(
        payload.decode_sync_message(),
        Some(SyncMessage::Request {
            request: Request::Range(_) | Request::Manifest(_),
            ..
        })
    )
}

#[test]
fn parent_is_requested_from_peers_that_lack_the_notarization_of_its_child() {
    let mut config = ClusterConfig::new(4);
    // Each term has one block.
    config.genesis.parameters.term_duration_ms = 100;
    let mut cluster = Cluster::new(config);
    let layout = TermLayout::new(cluster.test_network().validators());
    let leaders = [Term(1), Term(3)].map(|term| cluster.get_rotation_leader(term));
    let lagging_node = (0..4).find(|node| !leaders.contains(node)).unwrap();
    // Only `lagging_node` lacks the block of term 1, and only it sees the child notarized in term 3.
    cluster.add_filter(move |envelope| {
        let is_to_lagging_node = envelope.recipient == lagging_node;
        let vote = envelope.payload.get_vote().map(|signed| signed.vote);
        drop_if(
            match vote.map(|vote| (vote.kind, layout.get_term(vote.view).0)) {
                Some((VoteKind::Finalize, 1) | (VoteKind::Notarize, 2 | 4)) => true,
                Some((VoteKind::Notarize, 1)) => is_to_lagging_node,
                Some((VoteKind::Notarize, 3)) => {
                    !is_to_lagging_node && envelope.sender != leaders[1]
                }
                _ => false,
            },
        )
    });
    let filter_id =
        cluster.add_filter(|envelope| drop_if(is_certificate_response(&envelope.payload)));
    cluster.start_all_nodes();
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.get_view(lagging_node) == Some(layout.get_first_view(Term(4)))
    });

    cluster.kill_node(leaders[0]);
    cluster.remove_filter(filter_id);
    cluster.wait_for_height(TIMEOUT, &[lagging_node], Height(3));
}

/// Returns a cluster in which node 3 catches up to a target that only node 2 holds. The download
/// requests to node 2 are held.
fn start_catch_up_to_unreachable_target(configure_engine: fn(&mut EngineConfig)) -> Cluster {
    let mut config = ClusterConfig::new(4);
    config.configure_engine = Rc::new(configure_engine);
    let mut cluster = Cluster::new(config);
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2], Height(27));
    // Node 2 alone obtains the later finalizations.
    cluster.add_filter(|envelope| {
        let vote = envelope.payload.get_vote();
        drop_if(
            envelope.sender == 2
                && envelope.recipient != 3
                && vote.is_none_or(|signed| signed.vote.kind == VoteKind::Finalize),
        )
    });
    cluster.wait_for_height(TIMEOUT, &[2], Height(30));

    // Node 2 stops voting, but still answers the target requests of node 3.
    cluster.add_filter(|envelope| {
        let payload = &envelope.payload;
        let has_signatures = payload.get_vote().is_some() || is_certificate_response(payload);
        if envelope.recipient == 2 && is_download_request(payload) {
            return FilterAction::Hold;
        }
        drop_if(envelope.sender == 2 && has_signatures)
    });
    // Node 3 cannot pass the target on, like a validator that is not yet a member.
    cluster.add_filter(|envelope| {
        drop_if(envelope.sender == 3 && is_certificate_response(&envelope.payload))
    });
    // Node 3 gets only the status of the others, without which it downloads nothing (R8).
    let filter_id = cluster.add_filter(|envelope| {
        let is_status = envelope.payload.get_body() == Some(&Body::Status);
        drop_if(envelope.sender < 2 && envelope.recipient == 3 && !is_status)
    });
    cluster.start_node(3);
    cluster.wait_until(TIMEOUT, |cluster| {
        let mut messages = cluster.list_sent_messages().iter();
        messages.any(|message| message.sender == 3 && is_download_request(&message.payload))
    });
    assert!(cluster.get_served_height(0) < Some(Height(29)));

    cluster.remove_filter(filter_id);
    cluster
}

#[test]
fn catch_up_replaces_a_target_whose_only_holder_serves_no_blocks() {
    let mut cluster = start_catch_up_to_unreachable_target(|_| {});
    cluster.wait_for_height(TIMEOUT, &[0, 1, 3], Height(32));
}

#[test]
fn range_for_a_replaced_target_is_imported_only_up_to_the_lower_target() {
    let mut cluster = start_catch_up_to_unreachable_target(|config| {
        config.sync.max_range_blocks = 64;
        config.sync.snapshot_threshold_blocks = u64::MAX;
    });
    cluster.add_filter(|envelope| drop_if(is_download_request(&envelope.payload)));
    let list_ranges = |cluster: &Cluster| {
        let messages = cluster.list_sent_messages().iter();
        Vec::from_iter(
            messages
                .filter(|message| message.sender == 3)
                .filter_map(|message| match message.payload.decode_sync_message()? {
                    SyncMessage::Request {
                        request: Request::Range(range),
                        ..
                    } => Some(range),
                    _ => None,
                }),
        )
    };
    let old_range = list_ranges(&cluster)[0];
    let find_lower_target = |cluster: &Cluster| {
        let mut heights = list_ranges(cluster)
            .into_iter()
            .map(|range| range.anchor_height);
        heights.find(|&height| height < old_range.last_height)
    };
    cluster.wait_until(TIMEOUT, |cluster| find_lower_target(cluster).is_some());
    let target_height = find_lower_target(&cluster).unwrap();
    let store = cluster.get_services(3).unwrap().block_store.clone();
    assert_eq!(store.get_tip().height, Height(0));

    // Node 2 now answers the request for the old target.
    cluster.release_held_messages(|envelope| envelope.sender == 3);
    cluster.wait_until(TIMEOUT, |_| store.get_tip().height > Height(0));
    assert_eq!(store.get_tip().height, target_height);
    let finalization = store.get_latest_finalization().unwrap();
    assert_eq!(finalization.header.height, target_height);
}
