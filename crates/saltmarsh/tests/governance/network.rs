//! A network that is created and changed only through the operators' commands.

use std::time::{Duration, Instant};

use saltmarsh_api::StatusResponse;
use saltmarsh_client::{Client, ClientError};
use saltmarsh_devnet::{LocalCluster, NetworkLayout, PortReservation};
use saltmarsh_node::AccessTokens;
use saltmarsh_node::read_json;
use saltmarsh_types::{Parameters, ValidatorId, ValidatorSet};
use serde_json::Value;

use crate::workspace::{PROGRAM, Workspace};

const TIMEOUT: Duration = Duration::from_secs(120);
/// Participant 0 owns this many funded accounts, and participant 1 the next, empty account.
pub const PAYEE_ACCOUNT: u32 = 1000;

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub struct Network {
    /// Has one more validator than the genesis, which can join later.
    pub cluster: LocalCluster,
    pub workspace: Workspace,
    genesis_validator_count: usize,
    ports: PortReservation,
}

/// Returns the arguments that select the files of validator `index`.
pub fn select_validator(index: usize) -> String {
    format!("validator --config validators/{index}/node.toml")
}

impl Network {
    /// Runs the genesis ceremony without starting a validator.
    pub fn run_ceremony(validator_count: usize, parameters: Parameters) -> Self {
        let (workspace, ports) = (
            Workspace::new(),
            PortReservation::new(2 * validator_count + 2).unwrap(),
        );
        for (index, [peer_port, api_port]) in ports.ports().as_chunks().0.iter().enumerate() {
            workspace.run_command(&format!("key generate --output administration-{index}.key"));
            workspace.run_command(&format!(
                "{} init --peer-listen-address 127.0.0.1:{peer_port} --api-port {api_port}",
                select_validator(index)
            ));
        }
        for name in [
            "authority-0",
            "authority-1",
            "authority-2",
            "payer",
            "payee",
        ] {
            workspace.run_command(&format!("key generate --output {name}.key"));
        }
        let parameters = toml::to_string(&parameters).unwrap();
        workspace.write_file(
            "network.toml",
            format!(
                "{}\n[parameters]\n{parameters}",
                include_str!("network.toml")
            ),
        );
        let endpoints = String::from_iter((0..=validator_count).map(|index| {
            let token_file = format!("validators/{index}/keys/operator.token");
            AccessTokens::load_operator_token(&workspace.get_path(&token_file)).unwrap();
            format!("[[endpoint]]\nvalidator = {index}\ntoken_file = '{token_file}'\n")
        }));
        workspace.write_file(
            "client.toml",
            format!("genesis_file = 'genesis.json'\nparticipant = 0\nkey_file = 'payer.key'\n{endpoints}"),
        );
        let cluster = LocalCluster::new(&NetworkLayout::new(workspace.get_path("")), PROGRAM);
        let network = Self {
            cluster,
            workspace,
            genesis_validator_count: validator_count,
            ports,
        };
        let descriptors: Vec<_> = (0..validator_count)
            .map(|index| network.sign_entry(index, "genesis --network-name test"))
            .collect();
        network
            .workspace
            .run_command(&format!("genesis assemble {}", descriptors.join(" ")));
        for index in 0..=validator_count {
            network.workspace.write_file(
                &format!("validators/{index}/genesis.json"),
                network.workspace.read_file("genesis.json"),
            );
        }
        network
    }

    pub fn start_validators(&mut self) {
        for index in 0..self.genesis_validator_count {
            self.cluster.start_validator(index).unwrap();
        }
        for index in 0..self.genesis_validator_count {
            self.wait_until_voting(index, 0);
        }
        self.export_validators(0);
    }

    /// Returns the arguments that announce the ports reserved for validator `index`.
    pub fn format_addresses(&self, index: usize) -> String {
        let endpoints = &self.ports.list_endpoints()[index];
        format!(
            "--peer-address {} --api-url {}",
            endpoints.peer_address,
            endpoints.get_api_url()
        )
    }

    /// Returns the signed descriptor of the new validator `index`.
    pub fn sign_entry(&self, index: usize, purpose: &str) -> String {
        let identity = format!(
            "--name bank-{index:03} --administration-public-key administration-{index}.key.pub"
        );
        self.sign_request(
            index,
            &format!("{purpose} {identity} {}", self.format_addresses(index)),
        )
    }

    /// Requests and signs as validator `index`, and returns the signed file.
    pub fn sign_request(&self, index: usize, request: &str) -> String {
        self.workspace
            .run_command(&format!("{} request {request}", select_validator(index)));
        self.workspace.run_command(&format!("validator sign request.json --administration-key administration-{index}.key -o signed-{index}.json"));
        format!("signed-{index}.json")
    }

    /// Writes `validators.json` and `chain.bin` as of `height` or later.
    fn export_validators(&self, height: u64) {
        self.workspace
            .run_command(&format!("export chain --min-height {height}"));
        self.workspace
            .run_command(&format!("export validators --min-height {height}"));
    }

    pub fn read_validators(&self) -> ValidatorSet {
        read_json(&self.workspace.get_path("validators.json")).unwrap()
    }

    /// Submits `files`, exports the next set, and returns the last height of the ended epoch.
    pub fn submit_change(&self, files: &str) -> u64 {
        let height = self
            .workspace
            .run_json(&format!("governance submit {files}"))["height"]
            .as_u64()
            .unwrap();
        self.export_validators(height);
        height
    }

    pub fn rotate_keys(&self, index: usize) -> u64 {
        self.submit_change(&self.sign_request(index, "update --new-keys"))
    }

    /// Writes `proposal.json`, and returns the approval files of a quorum.
    pub fn approve_proposal(&self, changes: &str) -> Vec<String> {
        self.workspace
            .run_command(&format!("governance propose {changes}"));
        let validators = self.read_validators();
        let approvers = validators.members().iter().rev().take(validators.quorum());
        approvers
            .map(|member| member.id)
            .map(|id| {
                self.workspace.run_command(&format!(
                    "governance approve proposal.json --administration-key administration-{id}.key"
                ));
                format!("approval-{id}.json")
            })
            .collect()
    }

    pub fn change_membership(&self, changes: &str) -> u64 {
        self.submit_change(&format!(
            "proposal.json {}",
            self.approve_proposal(changes).join(" ")
        ))
    }

    pub fn migrate_scheme(&self, scheme: &str) -> u64 {
        let (validators, request) = (self.read_validators(), format!("replace --scheme {scheme}"));
        let descriptors: Vec<_> = validators
            .members()
            .iter()
            .map(|member| self.sign_request(member.id.0 as usize, &request))
            .collect();
        self.change_membership(&format!(
            "--scheme {scheme} --replace {}",
            descriptors.join(" ")
        ))
    }

    /// Adds the validator that is not in the genesis, and starts it with an empty disk.
    pub fn add_validator(&mut self, submit_options: &str) {
        let index = self.genesis_validator_count;
        let approvals = self.approve_proposal(&format!("--add {}", self.sign_entry(index, "join")));
        self.submit_change(&format!(
            "proposal.json {} {submit_options}",
            approvals.join(" ")
        ));
        self.prepend_config(index, "transition_chain_file = '../../chain.bin'");
        self.cluster.start_validator(index).unwrap();
        self.wait_until_voting(index, self.read_validators().epoch().0);
    }

    pub fn prepend_config(&self, index: usize, line: &str) {
        let path = format!("validators/{index}/node.toml");
        self.workspace.write_file(
            &path,
            [line.as_bytes(), b"\n", &self.workspace.read_file(&path)].concat(),
        );
    }

    pub fn fetch_status(&self, index: usize) -> Result<StatusResponse, ClientError> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        let client = Client::from_config_file(self.workspace.get_path("client.toml")).unwrap();
        runtime.block_on(async {
            client.sync_transitions().await?;
            client
                .pin_validator(ValidatorId(index as u32))
                .get_status()
                .await
        })
    }

    /// Waits until validator `index` votes in `epoch`.
    pub fn wait_until_voting(&mut self, index: usize, epoch: u64) {
        wait_until(&format!("validator {index} votes in epoch {epoch}"), || {
            self.cluster.check_processes().unwrap();
            self.fetch_status(index)
                .is_ok_and(|status| status.is_voting && status.epoch.0 == epoch)
        });
    }

    /// Waits until block `height` is final, and returns its `timestamp_ms`.
    pub fn wait_for_block(&self, height: u64) -> u64 {
        wait_until(&format!("block {height} is final"), || {
            self.workspace.run_json("block latest")["header"]["height"].as_u64() >= Some(height)
        });
        let block = self
            .workspace
            .run_json(&format!("block {height} --min-height {height}"));
        block["header"]["timestamp_ms"].as_u64().unwrap()
    }

    pub fn wait_for_validator_height(&self, index: usize, height: &Value) {
        wait_until(&format!("validator {index} has block {height}"), || {
            let block = self
                .workspace
                .run_json(&format!("block latest --validator {index}"));
            block["header"]["height"].as_u64() >= height.as_u64()
        });
    }

    /// Settles a transfer, writes its proof to `proof_file`, and returns the verified contents.
    pub fn prove_new_transfer(&self, proof_file: &str) -> Value {
        self.workspace.run_command(&format!(
            "transfer --from 0 --to 1 --amount 5 --proof {proof_file}"
        ));
        self.verify_proof(proof_file)
    }

    /// Verifies from the genesis and the last exported chain.
    pub fn verify_proof(&self, arguments: &str) -> Value {
        self.workspace.run_json(&format!(
            "verify {arguments} --genesis genesis.json --chain chain.bin"
        ))
    }
}
