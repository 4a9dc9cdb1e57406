//! The serving side: rate limits, fairness, pins and invalid requests.

mod archive;

use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Status};
use saltmarsh_engine::sync::{
    RangeRequest, Request, Response, SyncConfig, SyncMessage, SyncOutput, Synchronizer,
};
use saltmarsh_engine::{Lane, Now, PeerEvent};
use saltmarsh_types::{Encode, Epoch, Height, ValidatorId};

use crate::cluster::{Cluster, SUBJECT, TICK};

const PEER_COUNT: usize = 3;
const DURATION_S: u64 = 100;
const RANGE: RangeRequest = RangeRequest {
    first_height: Height(5),
    last_height: Height(15),
    anchor_height: Height(18),
    max_bytes: u32::MAX,
    has_payloads: true,
};

/// An additional synchronizer on the subject's stores, with a clock of its own.
struct TestServer {
    cluster: Cluster,
    synchronizer: Synchronizer,
    now: Now,
    request_id: u64,
}

impl TestServer {
    fn new(edit_config: impl Fn(&mut SyncConfig)) -> Self {
        let mut cluster = Cluster::with_config(PEER_COUNT + 1, |_, config| {
            config.sync.server.min_request_cost_bytes = 100;
            edit_config(&mut config.sync);
        });
        cluster.finalize_blocks(20);
        Self::from_cluster(cluster)
    }

    fn from_cluster(cluster: Cluster) -> Self {
        let now = cluster.get_now();
        let synchronizer = Synchronizer::new(
            &cluster.configs[SUBJECT],
            cluster.get_services(SUBJECT).clone(),
            0,
            now,
        );
        Self {
            cluster,
            synchronizer,
            now,
            request_id: 0,
        }
    }

    fn send_request(&mut self, peer_index: usize, request: Request) {
        self.request_id += 1;
        self.retransmit_request(peer_index, request);
    }

    /// Sends `request` with the ID of the previous request.
    fn retransmit_request(&mut self, peer_index: usize, request: Request) {
        let id = self.request_id;
        let bytes = SyncMessage::Request { id, request }.to_bytes().into();
        self.synchronizer
            .handle_message(self.now, ValidatorId(peer_index as u32 + 1), bytes)
            .unwrap();
    }

    fn run_step(&mut self) -> SyncOutput {
        self.now.monotonic += TICK;
        self.synchronizer.step(self.now).unwrap()
    }

    /// Runs a step, and returns its messages without the synchronizer's own requests.
    fn take_responses(&mut self) -> Vec<(ValidatorId, SyncMessage)> {
        let mut output = self.run_step();
        output
            .messages
            .retain(|(_, message)| matches!(message, SyncMessage::Response { .. }));
        output.messages
    }

    fn fetch_response(&mut self, request: Request) -> Response {
        self.send_request(0, request);
        self.take_response()
    }

    fn take_response(&mut self) -> Response {
        match &self.take_responses()[..] {
            [(_, SyncMessage::Response { response, .. })] => response.clone(),
            messages => panic!("expected one response, got {messages:?}"),
        }
    }

    /// Returns the bytes that a peer gets before its first `Busy` response.
    fn download_until_busy(&mut self, peer_index: usize) -> usize {
        let mut received_bytes = 0;
        self.send_new_request(peer_index);
        loop {
            if let [(_, SyncMessage::Response { response, .. })] = &self.take_responses()[..] {
                if *response == Response::Busy {
                    return received_bytes;
                }
                received_bytes += response.get_content_bytes();
                self.send_new_request(peer_index);
            }
        }
    }

    /// Requests `RANGE` on a new connection, so that it does not count as a repetition.
    fn send_new_request(&mut self, peer_index: usize) {
        self.synchronizer
            .handle_disconnected(self.now, ValidatorId(peer_index as u32 + 1));
        self.send_request(peer_index, Request::Range(RANGE));
    }

    /// Returns the bytes per second that each peer gets if it calls `send` whenever it is answered.
    /// No block becomes final meanwhile.
    fn measure_rates(&mut self, send: fn(&mut Self, usize)) -> [u64; PEER_COUNT] {
        let mut received_bytes = [0; PEER_COUNT];
        (0..PEER_COUNT).for_each(|index| send(self, index));
        let end = self.now.monotonic + Duration::from_secs(DURATION_S);
        while self.now.monotonic < end {
            let output = self.run_step();
            assert!(output.suspensions.is_empty());
            for (peer, message) in output.messages {
                if let SyncMessage::Response { response, .. } = message {
                    let index = peer.0 as usize - 1;
                    received_bytes[index] += response.get_content_bytes() as u64;
                    send(self, index);
                }
            }
        }
        received_bytes.map(|byte_count| byte_count / DURATION_S)
    }

    /// Stops a peer, and leaves its claim to have no block.
    fn claim_no_blocks(&mut self, peer_index: usize) {
        self.cluster.crash_node(peer_index + 1);
        let (status, body) = (Status::default(), Body::Status);
        let bytes = Message { status, body }.to_bytes().into();
        let event = PeerEvent::Message(ValidatorId(peer_index as u32 + 1), bytes);
        let now = self.cluster.get_now();
        let subject = self.cluster.nodes[SUBJECT].as_mut().unwrap();
        subject.handle_event(now, Lane::Consensus, event).unwrap();
    }
}

#[track_caller]
fn assert_rates(rates: [u64; PEER_COUNT], expected: u64) {
    assert!(
        rates
            .iter()
            .all(|rate| rate.abs_diff(expected) < expected / 10),
        "{rates:?}, expected {expected}"
    );
}

#[test]
fn neither_a_stall_nor_a_claim_to_be_behind_raises_the_rate() {
    for claims_to_be_behind in [false, true] {
        let mut server = TestServer::new(|config| {
            config.server.peer_bytes_per_second = 3_000;
            config.server.min_credit_bytes = 0;
            config.server.shared_bytes_per_second = 0;
        });
        if claims_to_be_behind {
            (0..PEER_COUNT).for_each(|index| server.claim_no_blocks(index));
        }
        // The first measurement includes the credit for one rejoin.
        server.measure_rates(TestServer::send_new_request);
        assert_rates(server.measure_rates(TestServer::send_new_request), 1_000);
    }
}

#[test]
fn upload_rate_is_shared_equally() {
    let mut server = TestServer::new(|config| config.server.upload_bytes_per_second = 15_000);
    assert_rates(server.measure_rates(TestServer::send_new_request), 5_000);
}

#[test]
fn peers_over_their_limit_share_one_rate_and_keep_their_own() {
    let mut server = TestServer::new(|config| {
        config.server.peer_bytes_per_second = 3_000;
        config.server.shared_bytes_per_second = 18_000;
    });
    let rates = server.measure_rates(TestServer::send_new_request);
    assert!(rates.iter().all(|&rate| rate > 850), "{rates:?}");
    assert!(rates.iter().sum::<u64>().abs_diff(9_000) < 900, "{rates:?}");
}

#[test]
fn repeated_requests_get_a_fraction_of_the_shared_rate_despite_any_credit() {
    let mut server = TestServer::new(|config| config.server.shared_bytes_per_second = 18_000);
    (0..PEER_COUNT).for_each(|index| server.claim_no_blocks(index));
    let rates =
        server.measure_rates(|server, index| server.send_request(index, Request::Range(RANGE)));
    assert!(
        rates.iter().all(|rate| (300..560).contains(rate)),
        "{rates:?}"
    );
}

#[test]
fn credit_is_kept_from_backfill_and_refills_only_with_the_growth_of_the_chain() {
    let (lagging_peer, current_peer) = (0, 1);
    let mut server = TestServer::new(|config| {
        config.server.peer_bytes_per_second = 0;
        config.server.min_credit_bytes = 150_000;
        config.server.chain_growth_factor = 1_000;
        config.server.shared_bytes_per_second = 0;
    });
    server.claim_no_blocks(lagging_peer);
    assert!(server.download_until_busy(lagging_peer) > 50_000);
    assert!(server.download_until_busy(current_peer) < 5_000);
    assert_eq!(server.download_until_busy(lagging_peer), 0);

    server.cluster.finalize_blocks(5);
    assert!(server.download_until_busy(lagging_peer) > 50_000);
    assert_eq!(server.download_until_busy(current_peer), 0);
    // A peer that returns from a suspension can send a request before its first claim.
    server.cluster.crash_node(current_peer + 1);
    assert_eq!(server.download_until_busy(current_peer), 0);
    server.claim_no_blocks(current_peer);
    assert!(server.download_until_busy(current_peer) > 50_000);
}

#[test]
fn retired_peer_gets_nothing_after_its_last_block() {
    let mut server = TestServer::new(|_| {});
    server.cluster.rotate_keys(1);
    server.cluster.finalize_blocks(40);
    let store = server.cluster.get_store(SUBJECT).clone();
    let boundary = store.get_epoch_finalization(Epoch(0)).unwrap();
    let last_height = boundary.into_option().unwrap().header.height;
    let checkpoint_height = store.get_tip().checkpoint_height;
    let build_range = |height| {
        Request::Range(RangeRequest {
            first_height: last_height,
            last_height: height,
            anchor_height: height,
            ..RANGE
        })
    };
    let build_finalization = |epoch| Request::Finalization {
        epoch: Epoch(epoch),
        min_height: Height(1),
    };
    let requests = [
        (build_range(last_height), true),
        (build_finalization(0), true),
        (build_range(last_height.next()), false),
        (build_finalization(1), false),
        (Request::CheckpointFinalization(last_height.next()), false),
        (Request::Manifest(checkpoint_height), false),
        (
            Request::Chunk {
                height: checkpoint_height,
                index: 0,
            },
            false,
        ),
    ];
    for retired_peers in [vec![], vec![(ValidatorId(1), Epoch(1))]] {
        let is_retired = !retired_peers.is_empty();
        server
            .synchronizer
            .set_retired_peers(retired_peers.into_iter().collect());
        for (request, is_allowed) in requests {
            server
                .synchronizer
                .handle_disconnected(server.now, ValidatorId(1));
            let response = server.fetch_response(request);
            assert_ne!(response, Response::Busy);
            let is_served = response.get_content_bytes() > 0;
            assert_eq!(is_served, is_allowed || !is_retired, "{request:?}");
        }
    }
}

#[test]
fn request_flood_and_malformed_message_suspend_only_their_senders() {
    let mut server = TestServer::new(|_| {});
    (0..100).for_each(|_| server.send_request(0, Request::Range(RANGE)));
    server.send_request(1, Request::Range(RANGE));
    server
        .synchronizer
        .handle_message(server.now, ValidatorId(3), vec![9].into())
        .unwrap();
    let output = server.run_step();
    assert!(matches!(
        output.suspensions[..],
        [(ValidatorId(1), _), (ValidatorId(3), _)]
    ));
    assert!(matches!(output.messages[..], [(ValidatorId(2), _)]));
}

#[test]
fn retransmitted_request_is_served_once_and_a_flood_of_copies_suspends_its_sender() {
    let request = Request::Range(RANGE);
    let mut server = TestServer::new(|_| {});
    server.send_request(0, request);
    (0..20).for_each(|_| server.retransmit_request(0, request));
    assert!(matches!(server.take_response(), Response::Range { .. }));
    server.retransmit_request(0, request);
    assert_eq!(server.take_response(), Response::Unavailable);

    (0..20).for_each(|_| server.retransmit_request(0, request));
    let output = server.run_step();
    assert!(matches!(output.suspensions[..], [(ValidatorId(1), _)]));
    assert_eq!(output.messages, []);
}

#[test]
fn requests_for_nonexistent_data_are_answered_as_unavailable() {
    let mut server = TestServer::new(|_| {});
    let max_height = Height(u64::MAX);
    for request in [
        Request::Finalization {
            epoch: Epoch(u64::MAX),
            min_height: Height(0),
        },
        Request::Finalization {
            epoch: Epoch(0),
            min_height: max_height,
        },
        Request::CheckpointFinalization(max_height),
        Request::Range(RangeRequest {
            first_height: max_height,
            ..RANGE
        }),
        Request::Range(RangeRequest {
            last_height: max_height,
            ..RANGE
        }),
        Request::Range(RangeRequest {
            anchor_height: max_height,
            ..RANGE
        }),
        Request::Range(RangeRequest {
            anchor_height: Height(0),
            ..RANGE
        }),
        Request::Manifest(Height(0)),
        Request::Chunk {
            height: Height(16),
            index: u32::MAX,
        },
    ] {
        assert_eq!(
            server.fetch_response(request),
            Response::Unavailable,
            "{request:?}"
        );
    }
    let genesis_range = RangeRequest {
        first_height: Height(0),
        max_bytes: 0,
        ..RANGE
    };
    assert!(
        matches!(server.fetch_response(Request::Range(genesis_range)), Response::Range { items, .. } if items.len() == 1)
    );
}

#[test]
fn requested_snapshot_is_retained_until_its_pin_expires() {
    let mut server = TestServer::new(|_| {});
    let height = Height(16);
    assert!(matches!(
        server.fetch_response(Request::Manifest(height)),
        Response::Manifest(_)
    ));
    server.cluster.finalize_blocks(50);
    assert!(matches!(
        server.fetch_response(Request::Chunk { height, index: 0 }),
        Response::Chunk(_)
    ));
    server.now.monotonic += SyncConfig::default().server.pin_duration;
    server.run_step();
    server.cluster.wait_until(|cluster| {
        !cluster
            .get_services(SUBJECT)
            .snapshots
            .list_heights()
            .contains(&height)
    });
}

#[test]
fn lead_that_propagation_explains_starts_no_catch_up_at_short_block_intervals() {
    for (lead_blocks, is_request_expected) in [(7, false), (20, true)] {
        let mut server = TestServer::new(|_| {});
        server.cluster.false_claimants = vec![1, 2];
        server.cluster.claimed_lead_blocks = lead_blocks;
        let mut has_requested = false;
        for _ in 0..30 {
            server.cluster.finalize_blocks(1);
            // On the clock of this synchronizer, a block takes 50 ms.
            server.now.monotonic += Duration::from_millis(50) - TICK;
            has_requested |= !server.run_step().messages.is_empty();
        }
        assert_eq!(has_requested, is_request_expected);
    }
}

#[test]
fn false_claim_earns_a_read_grant_of_one_finalization_until_its_response() {
    let mut server = TestServer::new(|_| {});
    (
        server.cluster.false_claimants,
        server.cluster.claimed_lead_blocks,
    ) = (vec![1], 1000);
    server.cluster.finalize_blocks(2);
    let output = std::iter::repeat_with(|| server.run_step())
        .take(1000)
        .find(|output| !output.messages.is_empty())
        .unwrap();
    let (&[(peer, SyncMessage::Request { id, .. })], &[(granted_peer, byte_count)]) =
        (&output.messages[..], &output.read_grants[..])
    else {
        panic!(
            "expected one request and one grant, got {:?}",
            output.read_grants
        );
    };
    assert_eq!(granted_peer, peer);
    let finalization = server.cluster.get_store(SUBJECT).get_latest_finalization();
    let finalization_bytes = finalization.unwrap().to_bytes().len();
    assert!((finalization_bytes..finalization_bytes + 1024).contains(&byte_count));

    for (id, expected_grants) in [(id ^ 1, vec![]), (id, vec![(peer, 0)])] {
        let response = Response::Busy;
        let bytes = SyncMessage::Response { id, response }.to_bytes().into();
        server
            .synchronizer
            .handle_message(server.now, peer, bytes)
            .unwrap();
        assert_eq!(server.run_step().read_grants, expected_grants);
    }
}
