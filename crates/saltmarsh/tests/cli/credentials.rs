//! A running client follows the replacement of its token and CA files.

use std::fs;
use std::net::Ipv4Addr;

use saltmarsh_api::files::{ClientFile, write_secret_file};
use saltmarsh_client::{AccountId, Client, ValidatorId};
use saltmarsh_devnet::PortReservation;
use saltmarsh_node::{AccessScope, AccessTokens, NodeConfig};

use crate::support::{Network, wait_until};

/// Generates the files of a public validator, and then makes it listen on loopback.
fn generate_tls_network() -> (Network, NodeConfig) {
    let reservation = PortReservation::new(2).unwrap();
    let mut endpoints = reservation.list_endpoints();
    endpoints[0]
        .api_listen_address
        .set_ip(Ipv4Addr::UNSPECIFIED.into());
    let mut network = Network::generate(1, |spec| spec.endpoints = Some(endpoints));
    network.generated.port_reservation = Some(reservation);
    let config_file = network.generated.layout.get_node_config_file(0);
    let mut config = NodeConfig::load(&config_file).unwrap();
    config.api.listen_address.set_ip(Ipv4Addr::LOCALHOST.into());
    config.save(&config_file).unwrap();
    (network, config)
}

#[test]
fn running_client_uses_replaced_token_and_ca_files() {
    let ((mut network, config), (other_network, _)) =
        (generate_tls_network(), generate_tls_network());
    network.start_validators();
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let (ca_file, token_file) = (
        file.ca_file.as_ref().unwrap(),
        file.endpoints[0].token_file.as_ref().unwrap(),
    );
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::from_config(&file)
        .unwrap()
        .pin_validator(ValidatorId(0));
    let read_account = || runtime.block_on(client.get_account(AccountId(0)));
    let wait_for_error = |expected: &str| {
        wait_until(|| read_account().is_err_and(|error| error.to_string().contains(expected)));
    };
    read_account().unwrap();

    let mut tokens = AccessTokens::default();
    let token = tokens.generate_token("new", AccessScope::Operator);
    tokens
        .save(config.api.access_tokens_file.as_ref().unwrap())
        .unwrap();
    wait_for_error("unauthenticated");
    fs::remove_file(token_file).unwrap();
    write_secret_file(token_file, token.as_bytes()).unwrap();
    wait_until(|| read_account().is_ok());

    let certificates = fs::read(ca_file).unwrap();
    fs::copy(other_network.generated.layout.get_tls_ca_file(), ca_file).unwrap();
    wait_for_error("invalid peer certificate");
    fs::write(ca_file, certificates).unwrap();
    wait_until(|| read_account().is_ok());
}
