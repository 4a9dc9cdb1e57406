//! Running clients and validators follow the replacement of their credential files.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use saltmarsh_api::files::{ClientFile, write_secret_file};
use saltmarsh_client::{AccountId, Client, ClientOptions, Participant, ValidatorId};
use saltmarsh_devnet::PortReservation;
use saltmarsh_node::{AccessScope, AccessTokens, NodeConfig};
use saltmarsh_types::testing::build_transfer;

use crate::support::{Network, build_command, wait_until};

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

#[test]
fn open_batch_stream_ends_with_its_token_or_ca_file() {
    let ((mut network, _), (other_network, _)) = (generate_tls_network(), generate_tls_network());
    network.start_validators();
    let config_file = network.get_path("client.toml");
    let file = ClientFile::read(&config_file).unwrap();
    let other_ca = fs::read(other_network.generated.layout.get_tls_ca_file()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (path, replacement) in [
        (file.ca_file.as_ref().unwrap(), other_ca),
        (
            file.endpoints[0].token_file.as_ref().unwrap(),
            vec![b'0'; 64],
        ),
    ] {
        let options = ClientOptions {
            submit_timeout: Duration::from_secs(10),
            ..ClientOptions::from_file(&file).unwrap()
        };
        let client = Client::new(network.generated.genesis.clone(), options).unwrap();
        let bank = Participant::from_client(client, &config_file).unwrap();
        let transfers = [build_transfer(0, 700, 1)];
        let sign_batch = || {
            let id = runtime.block_on(bank.client().generate_batch_id());
            bank.sign_transfers(id.unwrap(), &transfers).unwrap()
        };
        let submit_batch = |batch| runtime.block_on(bank.client().submit_batch(&batch));
        for _ in 0..5 {
            submit_batch(sign_batch()).unwrap();
        }
        let (batch, balance) = (sign_batch(), network.get_balance(700));
        let contents = fs::read(path).unwrap();
        fs::write(path, replacement).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        submit_batch(batch).unwrap_err();
        fs::write(path, contents).unwrap();
        assert_eq!(network.get_balance(700), balance, "{}", path.display());
    }
}

#[test]
fn running_validator_uses_replaced_archive_credentials() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let mut network = Network::generate(1, |spec| {
        let section = format!(
            "location = 's3://history'\nendpoint = '{endpoint}'\ncredentials_file = 'archive.toml'"
        );
        spec.node_config.archive = Some(toml::from_str(&section).unwrap());
    });
    let path = network
        .generated
        .layout
        .get_validator_directory(0)
        .join("archive.toml");
    let write_credentials = |key_id: &str| {
        let _ = fs::remove_file(&path);
        let contents = format!("access_key_id = '{key_id}'\nsecret_access_key = 'secret'");
        write_secret_file(&path, contents.as_bytes()).unwrap();
    };
    listener.set_nonblocking(true).unwrap();
    // The bucket refuses each request, so the validator repeats it.
    let wait_for_request = |key_id: &str| {
        wait_until(|| {
            let Ok((mut socket, _)) = listener.accept() else {
                return false;
            };
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let _ = socket.write_all(b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\n\r\n");
            head.contains(&format!("Credential={key_id}/"))
        });
    };
    write_credentials("first");
    network.start_validators();
    wait_for_request("first");
    write_credentials("second");
    wait_for_request("second");
}

#[test]
fn running_client_uses_replaced_system_roots() {
    let ((mut network, _), (other_network, _)) = (generate_tls_network(), generate_tls_network());
    network.start_validators();
    let (config_file, roots_file) = (network.get_path("client.toml"), network.get_path("roots"));
    let mut file = ClientFile::read(&config_file).unwrap();
    let ca_file = file.ca_file.take().unwrap();
    file.write(&config_file).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &roots_file, 0o600.into()).unwrap();
    let mut command = build_command(&network.get_path(""), "balance 0 --timeout-s 60")
        .env("SSL_CERT_FILE", &roots_file)
        .env("SSL_CERT_DIR", network.get_path("missing"))
        .stdout(std::process::Stdio::null())
        .spawn()
        .unwrap();
    // Opening the pipe waits until the client reads its first roots.
    let mut pipe = fs::File::create(&roots_file).unwrap();
    fs::rename(ca_file, roots_file).unwrap();
    let other_roots = fs::read(other_network.generated.layout.get_tls_ca_file());
    pipe.write_all(&other_roots.unwrap()).unwrap();
    drop(pipe);
    assert!(command.wait().unwrap().success());
}
