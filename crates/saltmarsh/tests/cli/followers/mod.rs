//! Followers as real processes.

mod archive;
mod clients;
mod faulty_sources;
mod recovery;
mod untrusted;

use std::io::{Read, Write};
use std::net::TcpStream;

use saltmarsh_devnet::{
    Endpoints, LocalCluster, NetworkSpec, PortReservation, Source, generate_follower,
};
use saltmarsh_node::NodeConfig;
use serde_json::Value;

use crate::support::{INITIAL_BALANCE, Network, Output, PROGRAM, TIMEOUT, wait_until};

/// The account that [`Network::settle_transfer`] pays.
const PAYEE: u32 = 700;

/// A network whose validators all serve followers.
struct Testbed {
    followers: LocalCluster,
    network: Network,
    sources: Vec<Source>,
    ports: Vec<PortReservation>,
}

impl Testbed {
    fn generate(validator_count: usize, edit_spec: impl FnOnce(&mut NetworkSpec)) -> Self {
        let network = Network::generate(validator_count, edit_spec);
        let layout = network.generated.layout.clone();
        let mut testbed = Self {
            followers: LocalCluster::new(&layout.to_follower_layout(), PROGRAM),
            network,
            sources: Vec::new(),
            ports: Vec::new(),
        };
        for index in 0..validator_count {
            let endpoints = testbed.reserve_endpoints();
            (testbed.sources).push(Source::enable(&layout, index, &endpoints).unwrap());
        }
        testbed
    }

    /// Starts four validators, and one follower of those at `source_indexes`.
    fn start(source_indexes: &[usize]) -> Self {
        let mut testbed = Self::generate(4, |_| {});
        testbed.add_follower(source_indexes);
        testbed.network.start_validators();
        testbed.start_follower(0);
        testbed
    }

    /// Starts four validators, a follower of validator 0, and a follower of that follower.
    fn start_chain() -> Self {
        let mut testbed = Self::generate(4, |_| {});
        testbed.add_follower(&[0]);
        testbed.add_follower(&[4]);
        testbed.network.start_validators();
        testbed.start_follower(0);
        testbed.start_follower(1);
        testbed
    }

    fn reserve_endpoints(&mut self) -> Endpoints {
        self.ports.push(PortReservation::new(2).unwrap());
        self.ports.last().unwrap().list_endpoints().remove(0)
    }

    /// Generates a follower, which becomes the last of `sources`. No follower may be running.
    fn add_follower(&mut self, source_indexes: &[usize]) {
        let (endpoints, layout) = (
            self.reserve_endpoints(),
            self.network.generated.layout.clone(),
        );
        let sources = Vec::from_iter(
            source_indexes
                .iter()
                .map(|&index| self.sources[index].clone()),
        );
        let index =
            generate_follower(&layout, &sources, endpoints.api_listen_address.port()).unwrap();
        let layout = layout.to_follower_layout();
        (self.sources).push(Source::enable(&layout, index, &endpoints).unwrap());
        self.followers = LocalCluster::new(&layout, PROGRAM);
    }

    fn start_follower(&mut self, index: usize) {
        self.followers.start_validator(index).unwrap();
        self.followers
            .wait_until_validator_ready(index, TIMEOUT)
            .unwrap();
    }

    fn load_config(&self, index: usize) -> NodeConfig {
        NodeConfig::load(&self.followers.layout().get_node_config_file(index)).unwrap()
    }

    /// Runs the program as participant 0, with follower `index` as its only endpoint.
    fn run_command(&self, index: usize, arguments: &str) -> Output {
        (self.network).run_command(&format!(
            "{arguments} --config followers/{index}/client.toml"
        ))
    }

    /// Returns the status code and the body, or `None` if the follower does not answer.
    fn send_request(&self, index: usize, path: &str) -> Option<(u16, String)> {
        let config = self.load_config(index);
        let token = std::fs::read_to_string(config.get_token_file()).unwrap();
        let mut stream = TcpStream::connect(config.api.listen_address).ok()?;
        let headers = format!("Host: localhost\r\nAuthorization: Bearer {}", token.trim());
        write!(stream, "GET {path} HTTP/1.0\r\n{headers}\r\n\r\n").ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
    }

    /// Returns `None` while the follower serves no clients.
    fn get_json(&self, index: usize, path: &str) -> Option<Value> {
        let (status, body) = self.send_request(index, path)?;
        assert!(matches!(status, 200 | 503), "{status} {body}");
        (status == 200).then(|| serde_json::from_str(&body).unwrap())
    }

    fn get_gauge(&self, index: usize, name: &str) -> Option<u64> {
        let (prefix, (_, body)) = (
            format!("saltmarsh_{name} "),
            self.send_request(index, "/metrics")?,
        );
        body.lines()
            .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    /// Returns the height of the follower, and the number of transfers to [`PAYEE`] up to it.
    fn read_payee(&self, index: usize) -> Option<(u64, u64)> {
        let account = self.get_json(index, &format!("/v1/accounts/{PAYEE}"))?;
        let balance: u64 = account["balance"].as_str().unwrap().parse().unwrap();
        Some((
            account["finalized_height"].as_u64().unwrap(),
            balance - INITIAL_BALANCE,
        ))
    }

    /// Waits until the follower has the last of the transfers at `heights`, and checks each earlier answer.
    #[track_caller]
    fn assert_transfers(&self, index: usize, heights: &[u64]) {
        wait_until(|| {
            self.read_payee(index)
                .is_some_and(|(height, transfer_count)| {
                    let expected_count = heights.partition_point(|&other| other <= height);
                    assert_eq!(transfer_count, expected_count as u64, "at height {height}");
                    expected_count == heights.len()
                })
        });
    }

    /// Waits until the follower fails its readiness check with `expected_reason`, and serves no read.
    #[track_caller]
    fn wait_until_unready(&self, index: usize, expected_reason: &str) {
        wait_until(|| {
            let response = self.send_request(index, "/health/ready");
            response.is_some_and(|(status, body)| status == 503 && body.contains(expected_reason))
        });
        assert_eq!(self.read_payee(index), None);
    }

    /// Pays 1 to [`PAYEE`] through the follower, and returns the height.
    fn settle_transfer(&self, index: usize) -> u64 {
        let output = self.run_command(
            index,
            &format!("transfer --from 0 --to {PAYEE} --amount 1 --json"),
        );
        output.parse_json(0)["height"].as_u64().unwrap()
    }
}
