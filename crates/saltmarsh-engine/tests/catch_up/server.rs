//! The serving side: rate limits, fairness, pins and invalid requests.

use std::time::Duration;

use saltmarsh_engine::Now;
use saltmarsh_engine::sync::{
    RangeRequest, Request, Response, SyncConfig, SyncMessage, SyncOutput, Synchronizer,
};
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
            config.sync.server.stalled_rate_factor = 1;
            edit_config(&mut config.sync);
        });
        cluster.finalize_blocks(20);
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

    fn fetch_response(&mut self, request: Request) -> Response {
        self.send_request(0, request);
        self.take_response()
    }

    fn take_response(&mut self) -> Response {
        match &self.run_step().messages[..] {
            [(_, SyncMessage::Response { response, .. })] => response.clone(),
            messages => panic!("expected one response, got {messages:?}"),
        }
    }

    /// Returns the bytes that a peer gets before its first `Busy` response.
    fn download_until_busy(&mut self, peer_index: usize) -> usize {
        let mut received_bytes = 0;
        self.send_request(peer_index, Request::Range(RANGE));
        loop {
            if let [(_, SyncMessage::Response { response, .. })] = &self.run_step().messages[..] {
                if *response == Response::Busy {
                    return received_bytes;
                }
                received_bytes += response.get_content_bytes();
                self.send_request(peer_index, Request::Range(RANGE));
            }
        }
    }

    /// Returns the bytes per second that each peer gets if it repeats its request once answered.
    fn measure_rates(&mut self) -> [u64; PEER_COUNT] {
        let mut received_bytes = [0; PEER_COUNT];
        (0..PEER_COUNT).for_each(|index| self.send_request(index, Request::Range(RANGE)));
        let end = self.now.monotonic + Duration::from_secs(DURATION_S);
        while self.now.monotonic < end {
            let output = self.run_step();
            assert!(output.suspensions.is_empty());
            for (peer, message) in output.messages {
                let index = peer.0 as usize - 1;
                if let SyncMessage::Response { response, .. } = message {
                    received_bytes[index] += response.get_content_bytes() as u64;
                }
                self.send_request(index, Request::Range(RANGE));
            }
        }
        received_bytes.map(|byte_count| byte_count / DURATION_S)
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
fn peer_rate_is_limited_and_rises_while_finality_is_stalled() {
    for factor in [1, 4] {
        let mut server = TestServer::new(|config| {
            config.server.peer_bytes_per_second = 3_000;
            config.server.peer_burst_bytes = 9_000;
            config.server.shared_bytes_per_second = 0;
            config.server.stalled_rate_factor = factor;
        });
        assert_rates(server.measure_rates(), 1_000 * factor);
    }
}

#[test]
fn total_rate_is_shared_equally() {
    let mut server = TestServer::new(|config| config.server.total_bytes_per_second = 45_000);
    assert_rates(server.measure_rates(), 5_000);
}

#[test]
fn peers_over_their_limit_share_one_rate_and_keep_their_own() {
    let mut server = TestServer::new(|config| {
        config.server.peer_bytes_per_second = 3_000;
        config.server.peer_burst_bytes = 0;
        config.server.shared_bytes_per_second = 18_000;
    });
    let rates = server.measure_rates();
    assert!(rates.iter().all(|&rate| rate > 850), "{rates:?}");
    assert!(rates.iter().sum::<u64>().abs_diff(9_000) < 900, "{rates:?}");
}

#[test]
fn only_a_peer_that_is_catching_up_gets_a_burst_and_the_growth_of_the_chain() {
    let (lagging_peer, current_peer) = (0, 1);
    let mut server = TestServer::new(|config| {
        config.stall_timeout = Duration::from_secs(DURATION_S);
        config.server.peer_bytes_per_second = 0;
        config.server.peer_burst_bytes = 150_000;
        config.server.chain_growth_factor = 1_000;
        config.server.shared_bytes_per_second = 0;
    });
    server.cluster.crash_node(lagging_peer + 1);
    assert!(server.download_until_busy(lagging_peer) > 50_000);
    assert!(server.download_until_busy(current_peer) < 5_000);
    assert_eq!(server.download_until_busy(lagging_peer), 0);

    server.cluster.finalize_blocks(5);
    server
        .cluster
        .wait_until(|cluster| cluster.get_store(SUBJECT).get_tip().payload_size > 0);
    assert!(server.download_until_busy(lagging_peer) > 50_000);
    assert_eq!(server.download_until_busy(current_peer), 0);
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
