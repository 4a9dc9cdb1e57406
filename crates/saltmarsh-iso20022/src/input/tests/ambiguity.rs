//! Messages with a second reading of a party, a repetition, a header or an encoding.

use super::*;

const DEBTOR_IBAN: &str = "<DbtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></DbtrAcct>";

fn build_return(transactions: &[&str]) -> String {
    let header = format!(
        "<NbOfTxs>{}</NbOfTxs>{}{}",
        transactions.len(),
        DEBTOR.replace("DbtrAgt", "InstgAgt"),
        CREDITOR.replace("CdtrAgt", "InstdAgt")
    );
    let transactions = String::from_iter(transactions.iter().map(|content| {
        format!("<TxInf><RtrdIntrBkSttlmAmt Ccy=\"EUR\">7</RtrdIntrBkSttlmAmt>{content}</TxInf>\n")
    }));
    build_document("pacs.004.001.10", "PmtRtr", &header, &transactions)
}

#[test]
fn return_takes_the_accounts_that_its_chain_lacks_from_the_original_payment() {
    let original = format!(
        "<OrgnlTxRef>{}{}</OrgnlTxRef>",
        format!("{CREDITOR_IBAN}{CREDITOR}").replace("Cdtr", "Dbtr"),
        format!("{DEBTOR_IBAN}{DEBTOR}").replace("Dbtr", "Cdtr")
    );
    let bank = DEBTOR.replace("DbtrAgt", "Agt");
    for (chain, expected) in [
        (String::new(), (1, 701)),
        (format!("<RtrChain>{DEBTOR}{CREDITOR}</RtrChain>"), (1, 701)),
        (
            format!("<RtrChain>{DEBTOR_IBAN}{DEBTOR}</RtrChain>"),
            (1, 701),
        ),
        (
            format!("<RtrChain><Dbtr>{bank}</Dbtr></RtrChain>"),
            (0, 701),
        ),
    ] {
        let (payer, payee, _) = list_payments(build_return(&[&format!("{chain}{original}")]))[0];
        assert_eq!((payer, payee), expected, "{chain}");
    }
    let unlisted = original.replace("M02606", "M02607");
    assert_eq!(list_payments(build_return(&[&unlisted])), [(1, 700, 700)]);
    let chain = format!("<RtrChain>{}</RtrChain>", CREDITOR.replace("BBBB", "CCCC"));
    assert_refusal(&build_return(&[&(chain + &original)]), "passes through");
}

#[test]
fn refuses_the_return_of_a_direct_debit() {
    let build_group =
        |name| format!("<OrgnlGrpInf><OrgnlMsgNmId>{name}</OrgnlMsgNmId></OrgnlGrpInf>");
    let group = build_group("pacs.003.001.08");
    for text in [
        build_return(&[&group]),
        replace_text(&build_return(&[""]), "<TxInf>", &format!("{group}<TxInf>")),
        build_return(&["<OrgnlTxRef><MndtRltdInf><MndtId>1</MndtId></MndtRltdInf></OrgnlTxRef>"]),
    ] {
        assert_refusal(&text, "returns a direct debit");
    }
    assert_eq!(
        list_payments(build_return(&[&build_group("pacs.008.001.08")])),
        [(0, 700, 700)]
    );
}

#[test]
fn refuses_a_repeated_transaction_without_a_uetr() {
    for pair in [
        [
            "<RtrId>1</RtrId>",
            "<RtrId>1</RtrId><OrgnlTxId>2</OrgnlTxId>",
        ],
        [
            "<RtrId>1</RtrId><OrgnlTxId>T1</OrgnlTxId>",
            "<OrgnlTxId>T1</OrgnlTxId>",
        ],
        ["<OrgnlEndToEndId>E1</OrgnlEndToEndId>"; 2],
        [
            &format!("<RtrId>1</RtrId><OrgnlUETR>{UETR}</OrgnlUETR>"),
            "<RtrId>1</RtrId>",
        ],
    ] {
        assert_refusal(&build_return(&pair), "in the transaction on line 3");
    }
    for pair in [
        ["<RtrId>1</RtrId>", "<RtrId>2</RtrId>"],
        ["<RtrId>1</RtrId>", "<OrgnlTxId>1</OrgnlTxId>"],
        ["<OrgnlTxId>NOTPROVIDED</OrgnlTxId>"; 2],
        [""; 2],
    ] {
        assert_eq!(list_payments(build_return(&pair)).len(), 2);
    }
    let text = replace_text(&build_initiation(), "+.50", "2.");
    assert_refusal(&text, "in the transaction on line");
    let text = build_initiation().replace("</PmtId>", "<TxId>T1</TxId></PmtId>");
    assert_refusal(&text, "TxId \"T1\" is also");
}

#[test]
fn account_number_is_scoped_by_everything_that_qualifies_it() {
    let member = "<ClrSysMmbId><ClrSysId><Cd>GBDSC</Cd></ClrSysId><MmbId>1</MmbId></ClrSysMmbId>";
    let creditor = format!("{CREDITOR}<CdtrAcct><Id><Othr><Id>55</Id></Othr></Id></CdtrAcct>");
    let mapping = MAPPING.replace("[agents]", "'BBBBFRPP/55' = 704\n[agents]");
    let find_payee = |old: &str, new: &str, mapping: &str| {
        let creditor = replace_text(&creditor, old, &format!("{new}{old}"));
        let text = replace_text(&build_credit_transfer(), CREDITOR, &creditor);
        parse_with_mapping(text, mapping).map(|message| message.file.rows[0].transfer.payee.0)
    };
    for (old, new, key) in [
        (
            "</CdtrAgt>",
            "<BrnchId><Id>2</Id></BrnchId>",
            "BBBBFRPP;branch=2/55",
        ),
        (
            "</CdtrAgt>",
            "<BrnchId><Nm>Lyon</Nm></BrnchId>",
            "BBBBFRPP;branch=Lyon/55",
        ),
        ("</FinInstnId>", member, "GBDSC:1/55"),
        (
            "</Othr>",
            "<SchmeNm><Prtry>BGNR</Prtry></SchmeNm>",
            "BBBBFRPP/55;scheme=BGNR",
        ),
        ("</Othr>", "<Issr>X</Issr>", "BBBBFRPP/55;issuer=X"),
        (
            "</CdtrAcct>",
            "<Tp><Cd>SVGS</Cd></Tp>",
            "BBBBFRPP/55;type=SVGS",
        ),
    ] {
        let error = find_payee(old, new, &mapping).unwrap_err();
        assert!(error.contains(&format!("{key:?}")), "{error}");
        let entry = format!("'{}' = 705\n[agents]", key.replace("FRPP", "frppxxx"));
        assert_eq!(
            find_payee(old, new, &mapping.replace("[agents]", &entry)),
            Ok(705)
        );
        assert_eq!(find_payee(old, new, MAPPING), Ok(700));
    }
    for (old, new) in [
        ("</Othr>", "<SchmeNm><Cd>BBAN</Cd></SchmeNm>"),
        ("</CdtrAcct>", "<Tp><Cd>CACC</Cd></Tp>"),
        ("</FinInstnId>", "<LEI>5299000J2N45DDNE4Y28</LEI>"),
        (
            "</CdtrAgt>",
            "<BrnchId><PstlAdr><Ctry>FR</Ctry></PstlAdr></BrnchId>",
        ),
    ] {
        assert_eq!(find_payee(old, new, &mapping), Ok(704), "{new}");
    }
    let creditor = creditor.replace("<BICFI>BBBBFRPPXXX</BICFI>", "<Nm>B Bank</Nm>");
    let text = replace_text(&build_credit_transfer(), CREDITOR, &creditor);
    let error = parse_with_mapping(text, &mapping.replace("BBBBFRPP/", "")).err();
    assert!(error.unwrap().contains("\"name=B Bank/55\""));
}

#[test]
fn application_header_is_checked_in_any_namespace() {
    let build_text = |header| format!("<Envelope>{header}{}</Envelope>", build_credit_transfer());
    for (header, expected) in [
        ("<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>", "is a copy"),
        (
            "<h:AppHdr xmlns:h='urn:a'><CpyDplct>CODU</CpyDplct></h:AppHdr>",
            "is a copy",
        ),
        (
            "<AppHdr><CpyDplct xmlns='urn:a'>COPY</CpyDplct></AppHdr>",
            "is a copy",
        ),
        (
            "<AppHdr><BizPrcgDt>2027-01-09T00:00:00Z</BizPrcgDt></AppHdr>",
            "BizPrcgDt",
        ),
        (
            "<AppHdr><Hdr><CpyDplct>COPY</CpyDplct></Hdr></AppHdr>",
            "AppHdr has Hdr",
        ),
    ] {
        assert_refusal(&build_text(header), expected);
    }
    let header = "<AppHdr><BizPrcgDt>2027-01-08T00:00:00Z</BizPrcgDt><Rltd><CpyDplct>COPY</CpyDplct></Rltd></AppHdr>";
    assert_eq!(list_payments(build_text(header)), [(0, 700, 1250)]);
}

#[test]
fn text_has_the_declared_encoding_or_is_refused() {
    let read_id = |label: &str, encoding: &'static encoding_rs::Encoding| {
        let text = replace_text(&build_credit_transfer(), "E1", "LÖN-1");
        let text = format!("<?xml version='1.0' encoding='{label}'?>{text}");
        let file = parse_with_mapping(encoding.encode(&text).0, MAPPING)?.file;
        Ok::<_, String>(file.list_source_fields(0).nth(1).unwrap().to_owned())
    };
    let (latin_1, utf_8) = (encoding_rs::WINDOWS_1252, encoding_rs::UTF_8);
    for (label, encoding) in [("ISO-8859-1", latin_1), ("UTF-8", utf_8), ("utf-16", utf_8)] {
        assert_eq!(read_id(label, encoding).unwrap(), "LÖN-1");
    }
    for (label, encoding) in [
        ("ISO-8859-1", utf_8),
        ("UTF-8", latin_1),
        ("cp850", latin_1),
    ] {
        assert!(read_id(label, encoding).unwrap_err().contains("encoding"));
    }
}

#[test]
fn refuses_a_uetr_that_a_run_can_derive() {
    for index in ["000000", "000002"] {
        let uetr = format!("bf79ccc0-1b19-8137-9652-554e35{index}");
        assert_refusal(
            &replace_text(&build_credit_transfer(), UETR, &uetr),
            "reserved",
        );
        let text = build_return(&[&format!("<OrgnlUETR>{uetr}</OrgnlUETR>")]);
        assert_eq!(list_payments(text).len(), 1);
    }
}

#[test]
fn refuses_an_element_that_could_hide_or_contradict_a_party() {
    let other_agent = CREDITOR.replace("BBBB", "CCCC");
    for (old, new, expected) in [
        (
            CREDITOR,
            CREDITOR.to_owned() + &CREDITOR_IBAN.replace("IBAN", "Iban"),
            "Id has Iban",
        ),
        (
            "</CdtrAgt>",
            "<Brnch/></CdtrAgt>".into(),
            "CdtrAgt has Brnch",
        ),
        ("</PmtId>", "<Uetr/></PmtId>".into(), "PmtId has Uetr"),
        (
            CREDITOR,
            other_agent.replace("CdtrAgt", "IntrmyAgt2") + CREDITOR,
            "IntrmyAgt2",
        ),
        (
            DEBTOR,
            other_agent.replace("CdtrAgt", "PrvsInstgAgt2") + DEBTOR,
            "PrvsInstgAgt",
        ),
    ] {
        assert_refusal(&replace_text(&build_credit_transfer(), old, &new), expected);
    }
    let text = build_return(&[&DEBTOR.replace("DbtrAgt", "InstdAgt")]);
    assert_refusal(&text, "InstdAgt differs");
    list_payments(build_return(&[&CREDITOR.replace("CdtrAgt", "InstdAgt")]));
}

#[test]
fn refuses_a_time_of_settlement_in_the_future() {
    for content in [
        "<SttlmTmIndctn><DbtDtTm>TIME</DbtDtTm></SttlmTmIndctn>",
        "<SttlmTmIndctn><CdtDtTm>TIME</CdtDtTm></SttlmTmIndctn>",
    ] {
        let build_text = |time| build_return(&[&content.replace("TIME", time)]);
        assert_refusal(&build_text("2027-01-09T09:00:00Z"), "executes at once");
        assert_eq!(list_payments(build_text("2027-01-08T09:00:00Z")).len(), 1);
    }
}

#[test]
fn clearing_id_does_not_bypass_the_entry_of_a_branch() {
    let member = "<ClrSysMmbId><ClrSysId><Cd>GBDSC</Cd></ClrSysId><MmbId>1</MmbId></ClrSysMmbId>";
    let agent = format!("{member}</FinInstnId><BrnchId><Id>2</Id></BrnchId>");
    let creditor = replace_text(CREDITOR, "</FinInstnId>", &agent)
        + "<CdtrAcct><Id><Othr><Id>55</Id></Othr></Id></CdtrAcct>";
    let text = replace_text(&build_credit_transfer(), CREDITOR, &creditor);
    let mapping = MAPPING.replace("[agents]", "'BBBBFRPP;branch=2/55' = 704\n[agents]");
    let payee =
        parse_with_mapping(text, &mapping).map(|message| message.file.rows[0].transfer.payee);
    assert_ne!(payee, Ok(AccountId(700)), "the bank's account is paid");
}

#[test]
fn entry_whose_qualifiers_all_agree_with_the_message_refuses_it() {
    let agent = "<Nm>B A/S</Nm></FinInstnId><BrnchId><Id>2</Id><Nm>Lyon</Nm></BrnchId>";
    let creditor = replace_text(CREDITOR, "</FinInstnId>", agent)
        + "<CdtrAcct><Id><Othr><Id>55/1</Id><SchmeNm><Prtry>BGNR</Prtry></SchmeNm><Issr>X</Issr></Othr></Id>\
           <Tp><Cd>SVGS</Cd></Tp></CdtrAcct>";
    let text = replace_text(&build_credit_transfer(), CREDITOR, &creditor);
    let find_payee = |key: &str| {
        let mapping = MAPPING.replace("[agents]", &format!("'{key}' = 704\n[agents]"));
        parse_with_mapping(&text, &mapping).map(|message| message.file.rows[0].transfer.payee.0)
    };
    let full_key = "BBBBFRPP;branch=2/55/1;scheme=BGNR;issuer=X;type=SVGS";
    assert_eq!(find_payee(full_key), Ok(704));
    for key in [
        "BBBBFRPP/55/1;scheme=BGNR",
        "BBBBFRPP/55/1;type=SVGS;issuer=X",
        "BBBBFRPP;branch=Lyon/55/1",
        "name=B A/S/55/1",
        "name=B A/S;branch=2/55/1;type=SVGS",
        ";branch=2/55/1",
        "55/1",
    ] {
        let error = find_payee(key).unwrap_err();
        assert!(error.contains(full_key), "{key}: {error}");
    }
    for key in [
        "CCCCFRPP/55/1",
        "BBBBFRPP/55/12",
        "BBBBFRPP/1/55/1",
        "BBBBFRPP;branch=22/55/1",
        "BBBBFRPP/55/1;scheme=BGNR;issuer=Y",
        "name=C A/S/55/1",
    ] {
        assert_eq!(find_payee(key), Ok(700), "{key}");
    }
}

#[test]
fn refuses_a_return_with_the_payment_type_of_a_direct_debit() {
    let build_text = |content: &str| {
        build_return(&[&format!(
            "<OrgnlTxRef><PmtTpInf>{content}</PmtTpInf></OrgnlTxRef>"
        )])
    };
    for content in [
        "<SeqTp>RCUR</SeqTp>",
        "<LclInstrm><Cd>CORE</Cd></LclInstrm>",
        "<LclInstrm><Cd>B2B</Cd></LclInstrm>",
    ] {
        assert_refusal(&build_text(content), "returns a direct debit");
    }
    let text = build_text("<LclInstrm><Cd>INST</Cd></LclInstrm>");
    assert_eq!(list_payments(text), [(0, 700, 700)]);
}
