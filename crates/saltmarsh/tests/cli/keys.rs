//! Encrypted key files, external signers and PKCS#11 tokens.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::session::UserType;
use parking_lot::Mutex;
use saltmarsh_api::files::{ClientFile, read_secret_key, write_secret_file};
use saltmarsh_client::keys::{SignerError, load_signer, sign_and_verify};
use saltmarsh_client::outbox::{Outbox, OutboxError, OutboxOptions, Payment};
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;

use crate::sdk::load_participant;
use crate::support::{INITIAL_BALANCE, Network, Output, build_command, collect_output};

const PASSPHRASE: &str = "correct horse ä";

fn run_with_passphrase(network: &Network, passphrase: &str, arguments: &str) -> Output {
    let path = network.get_path("passphrase");
    let _ = fs::remove_file(&path);
    write_secret_file(&path, format!("{passphrase}\r\n").as_bytes()).unwrap();
    let mut command = build_command(network.directory.path(), arguments);
    collect_output(command.env("SALTMARSH_PASSPHRASE_FILE", path))
}

/// Makes the key at `location` that of the signer that `config_name` describes.
fn rotate_to_key(network: &Network, config_name: &str, signer: &str, location: &str) {
    let output = run_with_passphrase(network, PASSPHRASE, &format!("key public {location}"));
    output.assert_result(0, ":");
    fs::write(network.get_path("new.pub"), output.stdout).unwrap();
    let arguments = format!(
        "participant rotate-key --config {config_name} --participant {signer} --public-key new.pub --secret-key {location}"
    );
    run_with_passphrase(network, PASSPHRASE, &arguments).assert_result(0, "Replaced");
    let (path, is_uri) = (
        network.get_path(config_name),
        location.starts_with("pkcs11:"),
    );
    let file = ClientFile {
        key_file: (!is_uri).then(|| location.into()),
        key_uri: is_uri.then(|| location.into()),
        passphrase_file: Some("passphrase".into()),
        ..ClientFile::read(&path).unwrap()
    };
    file.write(&path).unwrap();
}

#[test]
fn pays_with_encrypted_keys_and_registers_a_pem_key() {
    let network = Network::start(1);
    let run_command = |arguments: &str| run_with_passphrase(&network, PASSPHRASE, arguments);
    run_command("key generate -o plain.key").assert_result(0, "");
    run_command("key encrypt plain.key -o plain.key").assert_result(1, "exists");
    run_command("key encrypt plain.key -o falcon.key").assert_result(0, "");
    assert_eq!(
        run_command("key public falcon.key").stdout,
        run_command("key public plain.key").stdout
    );
    run_command("key generate --scheme ml-dsa-44 --encrypt -o ml-dsa.key").assert_result(0, "");
    for name in ["falcon.key", "ml-dsa.key"] {
        let text = fs::read_to_string(network.get_path(name)).unwrap();
        assert!(text.starts_with("-----BEGIN ENCRYPTED PRIVATE KEY-----"));
        let arguments = format!("key public {name}");
        network
            .run_command(&arguments)
            .assert_result(1, "SALTMARSH_PASSPHRASE_FILE");
        run_with_passphrase(&network, "other", &arguments).assert_result(1, "passphrase is wrong");
        run_with_passphrase(&network, "", &arguments).assert_result(1, "first line is empty");
        rotate_to_key(&network, "client.toml", "0", name);
        network
            .run_command("transfer --from 0 --to 300 --amount 1")
            .assert_result(0, "SETTLED");
    }

    let pem = run_command("key public ml-dsa.key --pem").stdout;
    let secret_text = fs::read_to_string(network.get_path("ml-dsa.key")).unwrap();
    for (text, expected_code, expected_text) in [
        (&pem[..500], 1, "not a public key file"),
        (&secret_text, 1, "expected \"PUBLIC KEY\""),
        // These characters encode the last arc of the identifier of ML-DSA-44, and of ML-DSA-65.
        (
            &pem.replacen("AxED", "AxID", 1),
            1,
            "2.16.840.1.101.3.4.3.18, expected ML-DSA-44",
        ),
        (&pem.replace('\n', "\r\n"), 0, "Registered participant 4"),
    ] {
        fs::write(network.get_path("bank.pem"), text).unwrap();
        network
            .run_command(
                "participant register --config authority.toml --name Bank --public-key bank.pem",
            )
            .assert_result(expected_code, expected_text);
    }
    let expected = fs::read_to_string(network.get_path("ml-dsa.key.pub")).unwrap();
    assert_eq!(
        network.get_json("participant show 4")["public_key"],
        expected.trim()
    );
}

/// Signs with `secret_key`, which need not match `public_key`.
struct RemoteSigner {
    public_key: PublicKey,
    secret_key: Mutex<Option<SecretKey>>,
}

impl Signer for RemoteSigner {
    fn public_key(&self) -> &PublicKey {
        &self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        // This panics on a thread that runs the client's futures.
        tokio::runtime::Handle::current().block_on(async {});
        self.secret_key
            .lock()
            .as_ref()
            .ok_or("offline")?
            .sign_message(message)
    }
}

#[tokio::test]
async fn faulty_signer_sends_nothing_and_the_outbox_pays_after_it_recovers() {
    let network = Network::start(1);
    let key_file = network
        .generated
        .layout
        .get_participant_key_file(ParticipantId(0));
    let secret_key = read_secret_key(&key_file).unwrap();
    let signer = Arc::new(RemoteSigner {
        public_key: secret_key.public_key().clone(),
        secret_key: Mutex::default(),
    });
    let client = load_participant(&network, 0).client().clone();
    let bank = Participant::new(client.clone(), ParticipantId(0), signer.clone());
    let transfer = Transfer {
        reference: Some(parse_reference("INV-1")),
        ..build_transfer(0, 300, 1)
    };
    for (key, expected) in [
        (
            Some(SecretKey::generate(Scheme::falcon512())),
            "does not verify",
        ),
        (None, "offline"),
    ] {
        *signer.secret_key.lock() = key;
        let error = bank.send_transfer(transfer.clone()).await.unwrap_err();
        assert!(
            matches!(&error, SubmitError::Signer(reason) if reason.contains(expected)),
            "{error}"
        );
    }
    let options = OutboxOptions {
        state_directory: Some(network.get_path("state")),
        ..OutboxOptions::default()
    };
    let outbox = Outbox::open(bank, options).await.unwrap();
    let payment = Payment::from_transfer(transfer.clone()).unwrap();
    assert!(matches!(
        outbox.send_payment(payment).await,
        Err(OutboxError::Submit(SubmitError::Signer(_)))
    ));
    *signer.secret_key.lock() = Some(secret_key);
    assert!(outbox.send_payment(payment).await.unwrap().is_settled());
    let mut feed = client.open_feed(FeedOptions::default());
    let entry = tokio::time::timeout(crate::support::TIMEOUT, feed.next_entry()).await;
    assert_eq!(entry.unwrap().unwrap().to_transfer(), transfer);
    assert_eq!(network.get_balance(0), INITIAL_BALANCE - 1);
}

#[test]
#[ignore = "needs an empty software token with ML-DSA; tools/check_signers.sh runs it"]
fn signs_with_participant_authority_and_administration_keys_in_a_token() {
    let module_path = std::env::var("SALTMARSH_TEST_PKCS11_MODULE").unwrap();
    let module = Pkcs11::new(&module_path).unwrap();
    let initialize_module = || {
        module
            .initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))
            .unwrap()
    };
    initialize_module();
    assert_eq!(module.get_slots_with_initialized_token().unwrap(), []);
    let (slot, officer_pin) = (
        module.get_slots_with_token().unwrap()[0],
        "officer PIN".into(),
    );
    module.init_token(slot, &officer_pin, "Test Bank").unwrap();
    let set_pin = |pin: &str| {
        let session = module.open_rw_session(slot).unwrap();
        session.login(UserType::So, Some(&officer_pin)).unwrap();
        session.init_pin(&pin.into()).unwrap();
        session.logout().unwrap();
    };
    set_pin(PASSPHRASE);

    let network = Network::start_without_tokens(1);
    let run_command = |arguments: &str| run_with_passphrase(&network, PASSPHRASE, arguments);
    let [payments, authority, administration] =
        ["payments", "authority", "administration"].map(|label| {
            let uri = format!("pkcs11:token=Test%20Bank;object={label}?module-path={module_path}");
            run_command(&format!("key public {uri}")).assert_result(1, "0 ML-DSA objects");
            run_command(&format!("key generate -o {uri}")).assert_result(0, "ml-dsa-44:");
            uri
        });
    run_command(&format!("key generate -o {payments}")).assert_result(1, "exists");
    let arguments = format!("key public {payments}");
    run_with_passphrase(&network, "mistyped PIN", &arguments).assert_result(1, "rejected the PIN");
    run_command(&arguments.replace("Test%20", ""))
        .assert_result(1, "0 of the tokens [\"Test Bank\"]");
    run_command(&format!("{arguments}.absent")).assert_result(1, "cannot load the module");

    rotate_to_key(&network, "client.toml", "0", &payments);
    rotate_to_key(&network, "authority.toml", "authority", &authority);
    run_command("issue --config authority.toml --account 0 --amount 7").assert_result(0, "SETTLED");
    let rows = format!("payer,payee,amount\n{}", "0,300,0.01\n".repeat(5000));
    fs::write(network.get_path("rows.csv"), rows).unwrap();
    run_command("transfer --file rows.csv --run-id rows --expect-total 50.00").assert_result(0, "");
    assert_eq!(network.get_balance(0), INITIAL_BALANCE + 7 - 5000);
    for arguments in [
        "authority propose issue --account 0 --amount 5000 -o issue.json --config authority.toml",
        &format!("authority approve issue.json --authority-key {authority} -o approval.json"),
        "authority submit issue.json approval.json --config authority.toml",
    ] {
        run_command(arguments).assert_result(0, "");
    }
    assert_eq!(network.get_balance(0), INITIAL_BALANCE + 7);

    // No session permits a change of the validator set.
    let token_file = network.get_path("validators/0/keys/operator.token");
    fs::copy(token_file, network.get_path("operator.token")).unwrap();
    let previous_key = &network.generated.validator_keys[0].administration_key;
    keys::write_key_file(
        &network.get_path("previous.key"),
        previous_key,
        Some(PASSPHRASE),
    )
    .unwrap();
    let pem = run_command(&format!("key public --pem {administration}")).stdout;
    fs::write(network.get_path("new.pem"), pem).unwrap();
    for arguments in [
        "export validators",
        "validator request update --config validators/0/node.toml --administration-public-key new.pem",
        &format!(
            "validator sign request.json --administration-key {administration} --previous-administration-key previous.key"
        ),
        "governance submit update.json",
        "export validators --epoch 1",
        "governance propose --parameter block_interval_ms=60",
        &format!("governance approve proposal.json --administration-key {administration}"),
        "governance submit proposal.json approval-0.json",
    ] {
        run_command(arguments).assert_result(0, "");
    }

    // Restarting the module ends its sessions, as a restart of an HSM does.
    let signer = load_signer(Path::new(&payments), || Ok(PASSPHRASE.to_owned().into())).unwrap();
    let restart_module = || {
        module.clone().finalize().unwrap();
        initialize_module();
    };
    restart_module();
    sign_and_verify(&signer, b"message").unwrap();
    // Retries with an outdated PIN must not lock the token.
    restart_module();
    set_pin("changed PIN");
    for _ in 0..30 {
        let error = sign_and_verify(&signer, b"message").unwrap_err();
        assert!(error.to_string().contains("rejected the PIN"), "{error}");
    }
    run_with_passphrase(&network, "changed PIN", &arguments).assert_result(0, "ml-dsa-44:");
}
