//! The supported messages, and the elements that each may have.
//!
//! An element is listed if the parser applies it, or if it cannot change the payer, the payee, the
//! amount or the time. Any other element refuses the message, unless the mapping ignores it.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};

use super::xml::Element;
use crate::mapping::Mapping;

pub const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";

pub struct Layout {
    name_prefix: &'static str,
    versions: RangeInclusive<u8>,
    pub body_name: &'static str,
    pub transaction_name: &'static str,
    pub amount_path: &'static str,
    pub date_name: &'static str,
    /// The elements beside the transactions in the body.
    pub body_children: &'static [&'static str],
    pub header_children: &'static [&'static str],
    /// The children of `PmtInf`, in a message that groups its transactions.
    pub group_children: Option<&'static [&'static str]>,
    pub transaction_children: &'static [&'static str],
    /// The child of a transaction that has its accounts and agents, if it has not them itself.
    pub chain_name: Option<&'static str>,
}

/// Those of `head.001`, and of the older header of SWIFT.
#[rustfmt::skip]
pub const APPLICATION_HEADER_CHILDREN: &[&str] = &[
    "CharSet", "Fr", "To", "BizMsgIdr", "MsgDefIdr", "BizSvc", "MktPrctc", "CreDt", "BizPrcgDt",
    "CpyDplct", "PssblDplct", "Prty", "Sgntr", "Rltd", "From", "SvcName", "MsgName", "MsgRef",
    "CrDate", "Dup",
];
pub const PAYMENT_ID_CHILDREN: &[&str] = &["InstrId", "EndToEndId", "TxId", "UETR", "ClrSysRef"];
pub const ACCOUNT_CHILDREN: &[&str] = &["Id", "Tp", "Ccy", "Nm", "Prxy"];
pub const INSTITUTION_CHILDREN: &[&str] = &[
    "BICFI",
    "BIC",
    "ClrSysMmbId",
    "LEI",
    "Nm",
    "PstlAdr",
    "Othr",
];

#[rustfmt::skip]
pub const CHAIN_CHILDREN: &[&str] = &[
    "UltmtDbtr", "Dbtr", "DbtrAcct", "InitgPty", "DbtrAgt", "PrvsInstgAgt1", "PrvsInstgAgt1Acct",
    "PrvsInstgAgt2", "PrvsInstgAgt2Acct", "PrvsInstgAgt3", "PrvsInstgAgt3Acct", "IntrmyAgt1",
    "IntrmyAgt2", "IntrmyAgt3", "CdtrAgt", "Cdtr", "CdtrAcct", "UltmtCdtr",
];

#[rustfmt::skip]
const LAYOUTS: [Layout; 3] = [
    Layout {
        name_prefix: "pain.001.001.",
        versions: 3..=12,
        body_name: "CstmrCdtTrfInitn",
        transaction_name: "CdtTrfTxInf",
        amount_path: "Amt/InstdAmt",
        date_name: "ReqdExctnDt",
        body_children: &[],
        header_children: &[
            "MsgId", "CreDtTm", "NbOfTxs", "CtrlSum", "InitgPty", "FwdgAgt", "InitnSrc",
        ],
        group_children: Some(&[
            "PmtInfId", "PmtMtd", "ReqdAdvcTp", "BtchBookg", "NbOfTxs", "CtrlSum", "PmtTpInf",
            "ReqdExctnDt", "Dbtr", "DbtrAcct", "DbtrAgt", "UltmtDbtr", "ChrgBr", "ChrgsAcct",
            "ChrgsAcctAgt",
        ]),
        transaction_children: &[
            "PmtId", "PmtTpInf", "Amt", "ChrgBr", "UltmtDbtr", "IntrmyAgt1", "IntrmyAgt2",
            "IntrmyAgt3", "CdtrAgt", "Cdtr", "CdtrAcct", "UltmtCdtr", "Purp", "RgltryRptg", "Tax",
            "RltdRmtInf", "RmtInf",
        ],
        chain_name: None,
    },
    Layout {
        name_prefix: "pacs.008.001.",
        versions: 2..=13,
        body_name: "FIToFICstmrCdtTrf",
        transaction_name: "CdtTrfTxInf",
        amount_path: "IntrBkSttlmAmt",
        date_name: "IntrBkSttlmDt",
        body_children: &[],
        header_children: &[
            "MsgId", "CreDtTm", "BtchBookg", "NbOfTxs", "CtrlSum", "TtlIntrBkSttlmAmt",
            "IntrBkSttlmDt", "SttlmInf", "PmtTpInf", "InstgAgt", "InstdAgt",
        ],
        group_children: None,
        transaction_children: &[
            "PmtId", "PmtTpInf", "IntrBkSttlmAmt", "IntrBkSttlmDt", "SttlmPrty", "SttlmTmIndctn",
            "AccptncDtTm", "InstdAmt", "XchgRate", "ChrgBr", "ChrgsInf", "PrvsInstgAgt",
            "PrvsInstgAgtAcct", "PrvsInstgAgt1", "PrvsInstgAgt1Acct", "PrvsInstgAgt2",
            "PrvsInstgAgt2Acct", "PrvsInstgAgt3", "PrvsInstgAgt3Acct", "InstgAgt", "InstdAgt",
            "IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "UltmtDbtr", "InitgPty", "Dbtr", "DbtrAcct",
            "DbtrAgt", "CdtrAgt", "Cdtr", "CdtrAcct", "UltmtCdtr", "Purp", "RgltryRptg", "Tax",
            "RltdRmtInf", "RmtInf",
        ],
        chain_name: None,
    },
    Layout {
        name_prefix: "pacs.004.001.",
        versions: 2..=14,
        body_name: "PmtRtr",
        transaction_name: "TxInf",
        amount_path: "RtrdIntrBkSttlmAmt",
        date_name: "IntrBkSttlmDt",
        body_children: &["OrgnlGrpInf"],
        header_children: &[
            "MsgId", "CreDtTm", "BtchBookg", "NbOfTxs", "CtrlSum", "GrpRtr",
            "TtlRtrdIntrBkSttlmAmt", "IntrBkSttlmDt", "SttlmInf", "PmtTpInf", "InstgAgt",
            "InstdAgt",
        ],
        group_children: None,
        transaction_children: &[
            "RtrId", "OrgnlGrpInf", "OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR",
            "OrgnlClrSysRef", "OrgnlIntrBkSttlmAmt", "OrgnlIntrBkSttlmDt", "PmtTpInf",
            "RtrdIntrBkSttlmAmt", "IntrBkSttlmDt", "SttlmPrty", "SttlmTmIndctn", "RtrdInstdAmt",
            "XchgRate", "CompstnAmt", "ChrgBr", "ChrgsInf", "ClrSysRef", "InstgAgt", "InstdAgt",
            "RtrChain", "RtrRsnInf", "OrgnlTxRef",
        ],
        chain_name: Some("RtrChain"),
    },
];

/// `message_name` is the end of the namespace, such as `pacs.008.001.08`.
pub fn find_layout(message_name: &str) -> Result<&'static Layout> {
    let is_match = |layout: &&Layout| {
        let version = message_name.strip_prefix(layout.name_prefix);
        (layout.versions.clone()).any(|number| version == Some(&format!("{number:02}")))
    };
    LAYOUTS.iter().find(is_match).with_context(|| {
        let names = LAYOUTS.map(|layout| {
            let (first, last) = layout.versions.into_inner();
            format!("{}{first:02} to {last}", layout.name_prefix)
        });
        format!(
            "Document is a {message_name:?} message, but only these are paid: {}",
            names.join(", ")
        )
    })
}

pub fn check_child(parent: &str, child: &str, names: &[&str], mapping: &Mapping) -> Result<()> {
    ensure!(
        names.contains(&child) || is_ignored(child, mapping),
        "{parent} has {child}, which can change a payment and is not applied; {}",
        describe_remedy(child)
    );
    Ok(())
}

pub fn check_children(element: &Element, names: &[&str], mapping: &Mapping) -> Result<()> {
    let mut children = element.children.iter();
    children.try_for_each(|child| check_child(&element.name, &child.name, names, mapping))
}

/// Fails if the element at `path` exists, and has none of the `values` of an ordinary transfer.
pub fn check_code(element: &Element, path: &str, values: &[&str], mapping: &Mapping) -> Result<()> {
    let name = path.rsplit('/').next().unwrap_or(path);
    match element.find_text(path)? {
        Some(value) if !values.contains(&value) && !is_ignored(name, mapping) => bail!(
            "{path} is {value:?} instead of {}; {}",
            values.join(" or "),
            describe_remedy(name)
        ),
        _ => Ok(()),
    }
}

pub fn is_ignored(name: &str, mapping: &Mapping) -> bool {
    (mapping.ignored_elements.iter()).any(|ignored| ignored == name)
}

fn describe_remedy(name: &str) -> String {
    format!("to pay regardless, add {name:?} to ignored_elements in the mapping")
}
