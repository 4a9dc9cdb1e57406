mod ambiguity;

use proptest::prelude::*;
use saltmarsh_types::AccountId;

use super::*;

const UETR: &str = "0b1e4c52-7d3a-4f61-9a28-5c6e7f809a1b";
const MAPPING: &str = r#"
[ibans]
"de02 1203 0000 0000 2020 51" = 1
FR1420041010050500013M02606 = 701
[other_accounts]
"USABA:222/55" = 702
[agents]
AAAADEFFXXX = 0
BBBBFRPP = 700
"USABA:222" = 703
"#;
const DEBTOR: &str = "<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>";
const CREDITOR: &str = "<CdtrAgt><FinInstnId><BICFI>BBBBFRPPXXX</BICFI></FinInstnId></CdtrAgt>";
const CREDITOR_IBAN: &str =
    "<CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>";

fn build_document(name: &str, body_name: &str, header: &str, content: &str) -> String {
    format!(
        "<Document xmlns=\"{NAMESPACE_PREFIX}{name}\"><{body_name}>\n<GrpHdr><MsgId>M&amp;1</MsgId>{header}</GrpHdr>\n{content}</{body_name}></Document>"
    )
}

fn build_credit_transfer() -> String {
    build_document(
        "pacs.008.001.08",
        "FIToFICstmrCdtTrf",
        "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>",
        &format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>{UETR}</UETR></PmtId><IntrBkSttlmAmt Ccy=\"EUR\">12.50</IntrBkSttlmAmt>\
             <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt><InstdAmt Ccy=\"USD\">99</InstdAmt>{DEBTOR}{CREDITOR}</CdtTrfTxInf>"
        ),
    )
}

fn build_initiation() -> String {
    let build_transaction = |amount| {
        format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId></PmtId><Amt><InstdAmt Ccy=\"EUR\">{amount}</InstdAmt></Amt>{CREDITOR_IBAN}</CdtTrfTxInf>\n"
        )
    };
    let build_group = |totals, transactions: String| {
        format!(
            "<PmtInf><PmtMtd>TRF</PmtMtd>{totals}<ReqdExctnDt><Dt>1999-01-01</Dt></ReqdExctnDt>\
             <DbtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></DbtrAcct>{DEBTOR}{transactions}</PmtInf>"
        )
    };
    let groups = build_group("", build_transaction("1"))
        + &build_group(
            "<NbOfTxs>2</NbOfTxs><CtrlSum>2.5</CtrlSum>",
            build_transaction("2.") + &build_transaction("+.50"),
        );
    let header = "<NbOfTxs>3</NbOfTxs><CtrlSum>3.50</CtrlSum>";
    build_document("pain.001.001.09", "CstmrCdtTrfInitn", header, &groups)
}

/// The error has the messages of all lines.
fn parse_with_mapping(contents: impl AsRef<[u8]>, mapping: &str) -> Result<Message, String> {
    let format = AmountFormat {
        currency: "EUR",
        currency_scale: 2,
        unit: None,
        decimal_separator: None,
    };
    let ledger = LedgerFacts {
        owned_accounts: std::iter::once(0..250).collect(),
        account_count: 1000,
        owners: Default::default(),
        time: "2027-01-08T12:00:00Z".parse().unwrap(),
    };
    let mapping =
        Mapping::new(toml::from_str(mapping).unwrap()).map_err(|error| error.to_string())?;
    let mut errors = String::new();
    let report_error = |line_number, error| errors += &format!("line {line_number}: {error}\n");
    let result = parse_message(contents.as_ref(), format, &mapping, &ledger, report_error);
    result.map_err(|error| format!("{errors}{error:#}"))
}

fn list_payments(contents: impl AsRef<[u8]>) -> Vec<(u32, u32, u64)> {
    let rows = parse_with_mapping(contents, MAPPING).unwrap().file.rows;
    let transfers = rows.into_iter().map(|row| row.transfer);
    Vec::from_iter(transfers.map(|item| (item.payer.0, item.payee.0, item.amount)))
}

#[track_caller]
fn replace_text(text: &str, old: &str, new: &str) -> String {
    assert!(text.contains(old), "{old}");
    text.replacen(old, new, 1)
}

#[track_caller]
fn assert_refusal(text: &str, expected: &str) {
    let error = parse_with_mapping(text, MAPPING).err().expect(text);
    assert!(error.contains(expected), "{error}");
}

#[test]
fn credit_transfer_has_its_uetr_and_the_digest_of_the_exact_file() {
    let text = build_credit_transfer();
    let Message { header, file } = parse_with_mapping(&text, MAPPING).unwrap();
    assert_eq!((&*header.id, &*header.name), ("M&1", "pacs.008.001.08"));
    assert_eq!(file.run_id.as_deref(), Some("M&1"));
    assert_eq!(list_payments(&text), [(0, 700, 1250)]);
    let (row, reference) = (&file.rows[0], UETR.parse().unwrap());
    let salt = derive_message_salt(reference, text.as_bytes());
    assert_eq!(
        (row.line_number, row.transfer.reference),
        (3, Some(reference))
    );
    assert_eq!(
        row.transfer.options.message_digest,
        Some(compute_message_digest(&salt, text.as_bytes()))
    );
    let fields = Vec::from_iter(file.list_source_fields(0));
    assert_eq!(fields, ["", "E1", "", &salt.to_string()]);
}

#[test]
fn initiation_inherits_the_debtor_of_each_group() {
    let expected = [(1, 701, 100), (1, 701, 200), (1, 701, 50)];
    assert_eq!(list_payments(build_initiation()), expected);
}

#[test]
fn return_has_the_original_uetr_only_as_its_original_reference() {
    let text = build_document(
        "pacs.004.001.10",
        "PmtRtr",
        "<NbOfTxs>1</NbOfTxs>",
        &format!(
            "<TxInf><OrgnlUETR>{UETR}</OrgnlUETR><OrgnlIntrBkSttlmAmt Ccy=\"EUR\">9</OrgnlIntrBkSttlmAmt>\
             <RtrdIntrBkSttlmAmt Ccy=\"EUR\">7</RtrdIntrBkSttlmAmt><RtrChain>{DEBTOR}{CREDITOR}</RtrChain></TxInf>"
        ),
    );
    assert_eq!(list_payments(&text), [(0, 700, 700)]);
    let transfer = &parse_with_mapping(&text, MAPPING).unwrap().file.rows[0].transfer;
    assert_eq!(transfer.reference, None);
    let transaction = &text[text.find("<TxInf>").unwrap()..text.find("</PmtRtr>").unwrap()];
    let repeated = replace_text(&text, transaction, &transaction.repeat(2));
    assert_refusal(
        &replace_text(&repeated, "<NbOfTxs>1", "<NbOfTxs>2"),
        &format!("UETR {UETR} is also in the transaction on line 3"),
    );
    assert_eq!(transfer.options.original_reference, UETR.parse().ok());
    // These are the parties of the original payment, in the other direction.
    assert_refusal(&text.replace("RtrChain", "OrgnlTxRef"), "identifies Dbtr");
    assert_refusal(
        &replace_text(&text, "</GrpHdr>", "<GrpRtr>true</GrpRtr></GrpHdr>"),
        "GrpRtr",
    );
}

#[test]
fn spelling_of_the_xml_does_not_change_the_payments() {
    let text = build_credit_transfer();
    let prefixed = (text.replace('<', "<p:").replace("<p:/", "</p:")).replace("xmlns=", "xmlns:p=");
    let header = format!(
        "<AppHdr xmlns=\"{NAMESPACE_PREFIX}head.001.001.02\"><CpyDplct>DUPL</CpyDplct></AppHdr>"
    );
    let utf_16 = format!("\u{feff}{text}");
    for contents in [
        prefixed.into_bytes(),
        format!(
            "\u{feff}<?xml version=\"1.0\"?>\r\n<!-- note -->{}\r\n",
            text.replace("><", ">\r\n\t<")
        )
        .into(),
        format!("<Envelope xmlns=\"urn:example\">{header}<Body>{text}</Body></Envelope>").into(),
        format!("{header}\n{text}").into(),
        replace_text(&text, "12.50", " 1<!-- -->2<![CDATA[.]]>&#53;000 ").into(),
        utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ] {
        assert!(is_xml(&contents));
        assert_eq!(list_payments(contents), [(0, 700, 1250)]);
    }
    assert!(!is_xml(b"<Payroll>\npayer,payee,amount\n"));
    assert_refusal(
        &format!("{}{text}", header.replace("DUPL", "COPY")),
        "CpyDplct",
    );
}

#[test]
fn account_precedes_its_agent_and_is_scoped_by_it() {
    let build_text = |creditor: &str| replace_text(&build_credit_transfer(), CREDITOR, creditor);
    let build_agent = |name: &str, id: &str| {
        format!(
            "<{name}><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>{id}</MmbId></ClrSysMmbId></FinInstnId></{name}>"
        )
    };
    let account = "<CdtrAcct><Id><Othr><Id>55</Id></Othr></Id></CdtrAcct>";
    let agent = build_agent("CdtrAgt", "222");
    for (creditor, expected_payee) in [
        (format!("{CREDITOR}{CREDITOR_IBAN}"), 701),
        (format!("{agent}{account}"), 702),
        (format!("{agent}{}", account.replace("55", "56")), 703),
        (format!("{CREDITOR}{account}"), 700),
        (build_agent("InstdAgt", "222") + CREDITOR, 703),
        (build_agent("IntrmyAgt1", "222") + CREDITOR, 703),
        (build_agent("InstdAgt", "222") + &agent + account, 702),
    ] {
        assert_eq!(
            list_payments(build_text(&creditor))[0].1,
            expected_payee,
            "{creditor}"
        );
    }
    for (creditor, expected) in [
        (
            build_agent("CdtrAgt", "333") + account,
            "CdtrAcct \"USABA:333/55\" under [other_accounts], or CdtrAgt \"USABA:333\" under [agents]",
        ),
        (
            build_agent("InstdAgt", "333") + CREDITOR,
            "InstdAgt \"USABA:333\"",
        ),
        (
            build_agent("IntrmyAgt1", "222") + CREDITOR + CREDITOR_IBAN,
            "passes through IntrmyAgt1",
        ),
        (
            agent.replace("<ClrSysMmbId>", "<BICFI>BBBBFRPP</BICFI><ClrSysMmbId>"),
            "different accounts",
        ),
        (
            CREDITOR_IBAN.replace("</Id>", "</Id><Ccy>USD</Ccy>"),
            "CdtrAcct/Ccy",
        ),
    ] {
        assert_refusal(&build_text(&creditor), expected);
    }
    let mapping = "[agents]\nAAAADEFF = 1\naaaadeffxxx = 2";
    assert!(
        parse_with_mapping("", mapping)
            .err()
            .unwrap()
            .contains("two entries")
    );
}

#[test]
fn refuses_whatever_could_change_a_payment() {
    let text = build_credit_transfer();
    let transaction = &text[text.find("<CdtTrfTxInf>").unwrap()..text.find("</FIToFI").unwrap()];
    let amount = "<IntrBkSttlmAmt Ccy=\"EUR\">12.50</IntrBkSttlmAmt>";
    for (old, new, expected) in [
        ("001.08", "001.99", "pacs.008.001.02 to 13"),
        ("pacs.008", "pacs.002", "only these are paid"),
        ("urn:iso", "urn:other", "not of ISO 20022"),
        (
            "\"EUR\"",
            "\"USD\"",
            "line 3: transaction 1: IntrBkSttlmAmt is in \"USD\"",
        ),
        (" Ccy=\"EUR\"", "", "lacks Ccy"),
        ("Ccy=\"EUR\"", "Ccy=\"USD\" Ccy=\"EUR\"", "duplicate"),
        ("12.50", "12.505", "more than the 2 decimals"),
        ("12.50", "1,250.00", "not a non-negative decimal"),
        ("12.50", "-1", "not a non-negative decimal"),
        ("12.50", ".", "not a non-negative decimal"),
        ("12.50", "1<B/>2", "elements instead of a value"),
        (amount, &amount.repeat(2), "more than one IntrBkSttlmAmt"),
        (
            "<IntrBkSttlmAmt",
            "<IntrBkSttlmAmt xmlns=\"urn:other\"",
            "{urn:other}IntrBkSttlmAmt",
        ),
        (
            "2027-01-08",
            "2027-01-09",
            "IntrBkSttlmDt \"2027-01-09\" means",
        ),
        ("2027-01-08", "2027-01-08-13:00", "means"),
        ("2027-01-08", "08/01/2027", "is not a date"),
        (
            "<SttlmInf>",
            "<IntrBkSttlmDt>2027-02-01</IntrBkSttlmDt><SttlmInf>",
            "means",
        ),
        ("CLRG", "COVE", "SttlmInf/SttlmMtd is \"COVE\""),
        (DEBTOR, "<SttlmTmReq/>", "CdtTrfTxInf has SttlmTmReq"),
        ("</FIToFI", "<SplmtryData/></FIToFI", "has SplmtryData"),
        (
            "AAAADEFF",
            "BBBBFRPP",
            "payer 700 belongs to another participant",
        ),
        (UETR, "E1", "PmtId/UETR"),
        (UETR, "00000000-0000-0000-0000-000000000000", "placeholder"),
        (
            "<NbOfTxs>1",
            "<NbOfTxs>2",
            "NbOfTxs is \"2\", but there are 1",
        ),
        ("<NbOfTxs>1</NbOfTxs>", "", "lacks NbOfTxs"),
        (
            "<SttlmInf>",
            "<TtlIntrBkSttlmAmt Ccy=\"EUR\">12.51</TtlIntrBkSttlmAmt><SttlmInf>",
            "sum to 12.50 EUR",
        ),
        (
            transaction,
            &transaction.repeat(2),
            "is also in the transaction on line 3",
        ),
        (
            "</Document>",
            &format!("</Document>{text}"),
            "more than one Document",
        ),
        (
            "<Document",
            "<!DOCTYPE a [<!ENTITY b \"c\">]><Document",
            "DTD",
        ),
        (
            "<SttlmInf>",
            &format!("{}<SttlmInf>", "<PmtTpInf/>".repeat(64)),
            "GrpHdr has more than 64 elements",
        ),
        ("E1", "&b;", "unknown entity"),
        ("E1", &"<A>".repeat(100), "nesting"),
        (
            "E1",
            &"<A/>".repeat(300_000),
            "exceeds the limit of 1048576 bytes",
        ),
    ] {
        assert_refusal(&replace_text(&text, old, new), expected);
    }
    let text = build_initiation();
    for (old, new, expected) in [
        ("TRF", "CHK", "PmtMtd"),
        ("2.5<", "2.6<", "PmtInf/CtrlSum"),
        ("3.50", "3.51", "GrpHdr/CtrlSum"),
        ("<NbOfTxs>2", "<NbOfTxs>1", "PmtInf/NbOfTxs"),
        (
            "<Dt>1999-01-01</Dt>",
            "<DtTm>2027-01-08T13:00:01+01:00</DtTm>",
            "means",
        ),
        ("</Amt>", "<EqvtAmt/></Amt>", "EqvtAmt"),
        ("</PmtInf>", "<DbtrAcct/></PmtInf>", "must precede"),
        (
            "<PmtMtd>",
            "<InstrForDbtrAgt>Hold</InstrForDbtrAgt><PmtMtd>",
            "InstrForDbtrAgt",
        ),
    ] {
        assert_refusal(&replace_text(&text, old, new), expected);
    }
}

#[test]
fn mapping_can_ignore_an_instruction_but_not_a_value_that_is_applied() {
    let text = replace_text(&build_credit_transfer(), "CLRG", "INDA");
    let text = replace_text(&text, DEBTOR, &format!("{DEBTOR}<InstrForNxtAgt/>"));
    let mapping = format!(
        "ignored_elements = [\"SttlmMtd\", \"InstrForNxtAgt\", \"IntrBkSttlmDt\"]{MAPPING}"
    );
    let rows = parse_with_mapping(&text, &mapping).unwrap().file.rows;
    assert_eq!(rows[0].transfer.payee, AccountId(700));
    assert!(parse_with_mapping(text.replace("2027", "2028"), &mapping).is_err());
}

#[test]
fn refuses_every_truncation() {
    let text = format!("<Envelope>{}</Envelope>", build_initiation());
    assert_eq!(list_payments(&text).len(), 3);
    for length in 0..text.len() {
        assert!(
            parse_with_mapping(&text[..length], MAPPING).is_err(),
            "{length}"
        );
    }
}

proptest! {
    /// The header's sums cover the amounts, so only an accepted edit outside them may remain.
    #[test]
    fn edited_message_is_refused_or_keeps_its_total(offset in 0..1500_usize, length in 0..40_usize, insertion in "[<>/&;\"=:a-zA-Z0-9é ]{0,4}") {
        let mut text = build_initiation();
        let start = offset.min(text.len());
        text.replace_range(start..(start + length).min(text.len()), &insertion);
        if let Ok(message) = parse_with_mapping(&text, MAPPING) {
            prop_assert_eq!((message.file.rows.len(), message.file.compute_total()), (3, 350));
        }
    }
}
