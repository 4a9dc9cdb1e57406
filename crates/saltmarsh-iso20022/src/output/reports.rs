//! camt.053 and camt.054: the settled transfers of accounts.

use std::collections::HashMap;
use std::io::Write;

use anyhow::Result;
use saltmarsh_api::{FeedEntry, StatementResponse};
use saltmarsh_payment_file::format_timestamp;
use saltmarsh_payment_file::input::AmountFormat;
use saltmarsh_types::AccountId;

use super::xml::{XmlWriter, is_uetr};
use crate::mapping::Mapping;

/// The timestamps of a statement's first and last block.
#[derive(Debug, Clone, Copy)]
pub struct StatementPeriod {
    pub start_ms: u64,
    pub end_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Debit,
    Credit,
}

impl Side {
    fn get_code(self) -> &'static str {
        match self {
            Self::Debit => "DBIT",
            Self::Credit => "CRDT",
        }
    }
}

/// Returns the accounts whose balances `entry` changes. A transfer to its own payer has both sides.
fn list_sides(entry: &FeedEntry) -> impl Iterator<Item = (Side, AccountId)> {
    let sides = [(Side::Debit, entry.payer), (Side::Credit, entry.payee)].into_iter();
    sides.filter(|(_, account)| entry.outcome.is_settled() && *account != AccountId::ISSUANCE)
}

pub fn write_statement(
    output: impl Write,
    statement: &StatementResponse,
    period: StatementPeriod,
    format: AmountFormat<'_>,
    mapping: &Mapping,
) -> Result<()> {
    let writer = EntryWriter::new(format, mapping);
    let (account, first, last) = (
        statement.account,
        statement.from_height,
        statement.to_height,
    );
    let mut xml = XmlWriter::start_message(output, "camt.053.001.08", "BkToCstmrStmt")?;
    xml.write_parent("Stmt", |xml| {
        xml.write_id("Id", &format!("{account}-{first}-{last}"))?;
        xml.write_parent("FrToDt", |xml| {
            xml.write_value("FrDtTm", format_timestamp(period.start_ms))?;
            xml.write_value("ToDtTm", format_timestamp(period.end_ms))
        })?;
        writer.write_account(xml, "Acct", account)?;
        for (code, balance, timestamp_ms) in [
            ("OPBD", statement.opening_balance, period.start_ms),
            ("CLBD", statement.closing_balance, period.end_ms),
        ] {
            xml.write_parent("Bal", |xml| {
                xml.write_value("Tp/CdOrPrtry/Cd", code)?;
                xml.write_amount("Amt", format, balance.into())?;
                xml.write_value("CdtDbtInd", Side::Credit.get_code())?;
                xml.write_value("Dt/DtTm", format_timestamp(timestamp_ms))
            })?;
        }
        for entry in statement.entries.iter().map(|entry| &entry.transfer) {
            for (side, _) in list_sides(entry).filter(|(_, other)| *other == account) {
                writer.write_entry(xml, entry, side)?;
            }
        }
        Ok(())
    })?;
    xml.finish_message()
}

/// Writes camt.054 messages, with one notification for each debit and each credit.
pub struct NotificationWriter<'a, W: Write> {
    writer: EntryWriter<'a>,
    create_output: fn() -> W,
    /// The unfinished message. It has at least one notification, as the schema requires.
    xml: Option<XmlWriter<W>>,
}

impl<'a, W: Write> NotificationWriter<'a, W> {
    pub fn new(create_output: fn() -> W, format: AmountFormat<'a>, mapping: &Mapping) -> Self {
        Self {
            writer: EntryWriter::new(format, mapping),
            create_output,
            xml: None,
        }
    }

    /// Adds the changes of the accounts for which `is_reported` holds to the current message.
    pub fn add_entry(
        &mut self,
        entry: &FeedEntry,
        is_reported: impl Fn(AccountId) -> bool,
    ) -> Result<()> {
        for (side, account) in list_sides(entry).filter(|(_, account)| is_reported(*account)) {
            let xml = match &mut self.xml {
                Some(xml) => xml,
                empty => empty.insert(XmlWriter::start_message(
                    (self.create_output)(),
                    "camt.054.001.08",
                    "BkToCstmrDbtCdtNtfctn",
                )?),
            };
            xml.write_parent("Ntfctn", |xml| {
                xml.write_value("Id", format_args!("{}-{}", entry.cursor, side.get_code()))?;
                self.writer.write_account(xml, "Acct", account)?;
                self.writer.write_entry(xml, entry, side)
            })?;
        }
        Ok(())
    }

    /// Ends the current message, if there is one, with a line break.
    pub fn finish_message(&mut self) -> Result<()> {
        self.xml.take().map_or(Ok(()), XmlWriter::finish_message)
    }
}

struct EntryWriter<'a> {
    format: AmountFormat<'a>,
    ibans: HashMap<AccountId, Option<String>>,
}

impl<'a> EntryWriter<'a> {
    fn new(format: AmountFormat<'a>, mapping: &Mapping) -> Self {
        Self {
            format,
            ibans: mapping.list_unique_ibans(),
        }
    }

    fn write_account(
        &self,
        xml: &mut XmlWriter<impl Write>,
        name: &str,
        account: AccountId,
    ) -> Result<()> {
        xml.write_parent(name, |xml| match self.ibans.get(&account) {
            Some(Some(iban)) => xml.write_value("Id/IBAN", iban),
            _ => xml.write_value("Id/Othr/Id", account),
        })
    }

    fn write_entry(
        &self,
        xml: &mut XmlWriter<impl Write>,
        entry: &FeedEntry,
        side: Side,
    ) -> Result<()> {
        let time = format_timestamp(entry.timestamp_ms);
        xml.write_parent("Ntry", |xml| {
            xml.write_value(
                "NtryRef",
                format_args!("{}-{}", entry.cursor, side.get_code()),
            )?;
            xml.write_amount("Amt", self.format, entry.amount.into())?;
            xml.write_value("CdtDbtInd", side.get_code())?;
            xml.write_value("Sts/Cd", "BOOK")?;
            xml.write_value("BookgDt/DtTm", &time)?;
            xml.write_value("ValDt/DtTm", &time)?;
            xml.write_value("AcctSvcrRef", entry.cursor)?;
            xml.write_parent("BkTxCd/Domn", |xml| {
                xml.write_value("Cd", "PMNT")?;
                xml.write_parent("Fmly", |xml| {
                    // Issued or received credit transfers.
                    xml.write_value("Cd", if side == Side::Debit { "ICDT" } else { "RCDT" })?;
                    xml.write_value("SubFmlyCd", "BOOK")
                })
            })?;
            xml.write_parent("NtryDtls/TxDtls", |xml| {
                xml.write_parent("Refs", |xml| write_references(xml, entry))?;
                xml.write_parent("RltdPties", |xml| {
                    self.write_account(xml, "DbtrAcct", entry.payer)?;
                    self.write_account(xml, "CdtrAcct", entry.payee)
                })?;
                match entry.message_digest {
                    Some(digest) => {
                        xml.write_value("AddtlTxInf", format_args!("message_digest {digest}"))
                    }
                    None => Ok(()),
                }
            })
        })
    }
}

fn write_references(xml: &mut XmlWriter<impl Write>, entry: &FeedEntry) -> Result<()> {
    xml.write_value("AcctSvcrRef", entry.cursor)?;
    if let Some(reference) = entry.reference {
        if is_uetr(&reference) {
            xml.write_value("UETR", reference)?;
        }
        xml.write_value("ClrSysRef", reference.0.simple())?;
    }
    match entry.original_reference {
        Some(reference) => xml.write_parent("Prtry", |xml| {
            xml.write_value("Tp", "original_reference")?;
            xml.write_value("Ref", reference.0.simple())
        }),
        None => Ok(()),
    }
}
