//! ISO 20022 messages through the program.

use std::fs;
use std::process::Command;

use saltmarsh_types::ProtocolVersion;

use super::assert_paid_amount;
use crate::support::Network;

const UETR: &str = "0b1e4c52-7d3a-4f61-9a28-5c6e7f809a1b";
const COMMAND: &str = "transfer --file message.xml --mapping banks.toml";

/// Writes a pacs.008 message to account 700. Its first transaction has [`UETR`].
fn write_message(network: &Network, id: &str, amounts: &[&str]) {
    let transactions = String::from_iter(amounts.iter().enumerate().map(|(index, amount)| {
        let uetr = if index == 0 { &format!("<UETR>{UETR}</UETR>") } else { "" };
        format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>=A&lt;{index}&gt;</EndToEndId>{uetr}</PmtId><IntrBkSttlmAmt Ccy=\"EUR\">{amount}</IntrBkSttlmAmt>\
             <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt><CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct></CdtTrfTxInf>\n"
        )
    }));
    let text = format!(
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>\
         <GrpHdr><MsgId>{id}</MsgId><NbOfTxs>{}</NbOfTxs></GrpHdr>\n{transactions}</FIToFICstmrCdtTrf></Document>",
        amounts.len()
    );
    fs::write(network.get_path("message.xml"), text).unwrap();
    let mapping = "[agents]\nAAAADEFF = 0\n[ibans]\nDE02120300000000202051 = 700";
    fs::write(network.get_path("banks.toml"), mapping).unwrap();
}

fn list_values<'a>(xml: &'a str, start_tag: &str) -> Vec<&'a str> {
    let parts = xml.split(start_tag).skip(1);
    Vec::from_iter(parts.map(|part| part.split_once('<').unwrap().0))
}

#[test]
fn pays_a_message_once_and_reports_it() {
    let network = Network::start(1);
    let read_report = || fs::read_to_string(network.get_path("message.xml.results.xml")).unwrap();
    write_message(&network, "M1", &["12.50", "990"]);
    (network.run_command("transfer --file message.xml"))
        .assert_result(1, "\"AAAADEFF\" under [agents]");
    (network.run_command(&format!("{COMMAND} --run-id other")))
        .assert_result(1, "run ID is \"m1\"");
    (network.run_command(&format!("{COMMAND} --format pacs.002"))).assert_result(3, "results.xml");
    let report = read_report();
    assert_eq!(list_values(&report, "<OrgnlMsgId>"), ["M1"]);
    assert_eq!(
        list_values(&report, "<OrgnlEndToEndId>"),
        ["=A&lt;0&gt;", "=A&lt;1&gt;"]
    );
    assert_eq!(list_values(&report, "<OrgnlUETR>"), [UETR]);
    assert_eq!(list_values(&report, "<TxSts>"), ["ACSC", "RJCT"]);
    assert_eq!(list_values(&report, "<Cd>"), ["AM04"]);
    assert_paid_amount(&network, 1250);

    // The report of the first command must not keep a rejection that a later one has paid.
    network.get_json("transfer --from 1 --to 0 --amount 250");
    network.get_json(&format!("{COMMAND} --retry-rejected"));
    assert_eq!(list_values(&read_report(), "<TxSts>"), ["ACSC", "ACSC"]);
    network.run_command(COMMAND).assert_result(9, "");

    let mut results = csv::Reader::from_path(network.get_path("message.xml.results.csv")).unwrap();
    for row in results.deserialize::<std::collections::HashMap<String, String>>() {
        let row = row.unwrap();
        assert!(row["end_to_end_id"].starts_with("'=A<"));
        let (batch_id, index, salt) = (&row["batch_id"], &row["index"], &row["message_salt"]);
        (network.run_command(&format!(
            "proof transfer {batch_id} --index {index} -o proof.bin"
        )))
        .assert_result(0, "");
        let verify =
            format!("verify proof.bin --genesis genesis.json --message-salt {salt} --message");
        network
            .run_command(&format!("{verify} message.xml"))
            .assert_result(0, "");
        assert_ne!(
            network
                .run_command(&format!("{verify} banks.toml"))
                .exit_code,
            0
        );
    }

    // Only the text differs, which the registration covers through the digest.
    write_message(&network, "M1", &["12.5", "990"]);
    network
        .run_command(COMMAND)
        .assert_result(1, "registered with other payments");
    write_message(&network, "M2", &["12.50"]);
    network.run_command(COMMAND).assert_result(8, "");
    assert_eq!(list_values(&read_report(), "<Cd>"), ["AM05"]);
    assert_paid_amount(&network, 100_250);

    let statement = network.run_command("statement 0 --format camt.053 --mapping banks.toml");
    statement.assert_result(0, "<IBAN>DE02120300000000202051</IBAN>");
    let mut amounts = list_values(&statement.stdout, "<Amt Ccy=\"EUR\">");
    assert_eq!(Vec::from_iter(amounts.drain(..2)), ["1000.00", "0.00"]);
    let sides = list_values(&statement.stdout, "<CdtDbtInd>")
        .into_iter()
        .skip(2);
    let changes = Vec::from_iter(sides.zip(amounts).filter(|(_, amount)| *amount != "0.00"));
    assert_eq!(
        changes,
        [("DBIT", "12.50"), ("CRDT", "2.50"), ("DBIT", "990.00")]
    );

    // Without the operator's token, the bank has only a session.
    let config_path = network.get_path("participants/2.toml");
    let mut config = saltmarsh_api::files::ClientFile::read(&config_path).unwrap();
    for endpoint in &mut config.endpoints {
        endpoint.token_file = None;
    }
    config.write(&network.get_path("bank.toml")).unwrap();
    let notifications = network.run_command("feed --format camt.054 --config bank.toml");
    notifications.assert_result(0, &format!("<UETR>{UETR}</UETR>"));
    assert_eq!(
        list_values(&notifications.stdout, "<CdtDbtInd>"),
        ["CRDT", "CRDT"]
    );
    assert_eq!(
        list_values(&notifications.stdout, "<Amt Ccy=\"EUR\">"),
        ["12.50", "990.00"]
    );
}

#[test]
fn copy_with_another_message_id_is_refused_before_the_original_has_paid() {
    let network = Network::start(1);
    let pay_message = |id| {
        write_message(&network, id, &["5000"]);
        let path = network.get_path("message.xml");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace(&format!("<UETR>{UETR}</UETR>"), "")).unwrap();
        network.run_command(COMMAND)
    };
    // Only its registration has settled, as when both commands start together.
    pay_message("M1").assert_result(3, "rejected");
    pay_message("M2").assert_result(1, "--allow-duplicate");
}

#[test]
fn pays_partial_returns_but_not_the_copy_of_a_return() {
    let network = Network::start(1);
    let pay_return = |id: &str, original_uetr: &str, amount: &str| {
        let text = format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10\"><PmtRtr>\
             <GrpHdr><MsgId>{id}</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><OrgnlUETR>{original_uetr}</OrgnlUETR>\
             <RtrdIntrBkSttlmAmt Ccy=\"EUR\">{amount}</RtrdIntrBkSttlmAmt>\
             <InstgAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></InstgAgt>\
             <InstdAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></InstdAgt></TxInf></PmtRtr></Document>"
        );
        fs::write(network.get_path("message.xml"), text).unwrap();
        network.run_command(&format!("{COMMAND} --format pacs.002"))
    };
    let mapping = "[agents]\nAAAADEFF = 0\nBBBBFRPP = 700";
    fs::write(network.get_path("banks.toml"), mapping).unwrap();
    pay_return("R1", UETR, "5").assert_result(0, "settled");
    let report = fs::read_to_string(network.get_path("message.xml.results.xml")).unwrap();
    assert_eq!(list_values(&report, "<OrgnlUETR>"), [UETR]);
    pay_return("R1", UETR, "5").assert_result(9, "");
    pay_return("R2", UETR, "5").assert_result(1, "--allow-duplicate");
    pay_return("R3", UETR, "2").assert_result(0, "settled");
    assert_paid_amount(&network, 700);

    for command in ["statement 0 --format camt.053", "feed --format camt.054"] {
        let (_, closed_pipe) = std::io::pipe().unwrap();
        let mut process = Command::new(env!("CARGO_BIN_EXE_saltmarsh"));
        process.current_dir(&network.directory).stdout(closed_pipe);
        let status = process.args(command.split(' ')).status().unwrap();
        assert_eq!(status.code(), Some(141), "{command}");
    }
}

#[test]
fn refuses_a_message_before_protocol_version_5() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V4);
    network.start_validators();
    write_message(&network, "M1", &["1"]);
    network
        .run_command(COMMAND)
        .assert_result(1, "needs protocol version 5");
    assert!(!network.get_path("message.xml.results.csv").exists());
}

#[test]
fn status_reports_of_long_run_ids_name_different_messages() {
    let network = Network::start(1);
    let ids = [18, 19].map(|day| {
        let text = format!("payer,payee,amount_minor_units\n0,700,{day}\n");
        fs::write(network.get_path("pay.csv"), text).unwrap();
        network.get_json(&format!(
            "transfer --file pay.csv --no-control-total --format pacs.002 --run-id acme-gmbh-supplier-payments-2026-01-{day}"
        ));
        let report = fs::read_to_string(network.get_path("pay.results.xml")).unwrap();
        list_values(&report, "<OrgnlMsgId>")[0].to_owned()
    });
    assert_ne!(ids[0], ids[1]);
    assert_eq!(ids[0].len(), 35);
}

#[test]
fn verifies_a_message_above_64_mib() {
    let network = Network::start(1);
    let file = fs::File::create(network.get_path("large.xml")).unwrap();
    file.set_len(65 << 20).unwrap();
    network.get_json("transfer --from 0 --to 700 --amount 1 --reference A1 --message large.xml --proof proof.bin");
    (network.run_command("verify proof.bin --genesis genesis.json --message large.xml"))
        .assert_result(0, "");
}
