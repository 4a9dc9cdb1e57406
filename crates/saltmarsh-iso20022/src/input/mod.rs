//! Parses a payment message into a payment file.

mod body;
mod layout;
mod parties;
mod repetitions;
#[cfg(test)]
mod tests;
mod transaction;
mod xml;

use std::panic::resume_unwind;
use std::sync::mpsc::{self, Sender};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::UTF_8;
use saltmarsh_payment_file::input::{
    AmountFormat, AmountUnit, DecimalSeparator, LedgerFacts, PaymentFile,
};
use saltmarsh_types::{Reference, TransferOptions, compute_message_digest, derive_message_salt};
use uuid::Uuid;

use crate::mapping::Mapping;
use body::BodyParser;
pub(crate) use layout::NAMESPACE_PREFIX;
use layout::{APPLICATION_HEADER_CHILDREN, check_children, find_layout};
use transaction::{ID_COLUMNS, TransactionParser, check_dates};
use xml::{Element, XmlReader, decode_text};

pub struct Message {
    pub header: MessageHeader,
    /// Its source fields are a transaction's instruction, end-to-end and transaction IDs, and the salt.
    pub file: PaymentFile,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MessageHeader {
    /// `MsgId`.
    pub id: String,
    /// Such as `pacs.008.001.08`.
    pub name: String,
}

/// Whether `contents` starts with markup. Any other file is read as CSV.
pub fn is_xml(contents: &[u8]) -> bool {
    let text = UTF_8.decode(&contents[..contents.len().min(4096)]).0;
    let mut characters = text.trim_start().chars();
    characters.next() == Some('<')
        && ["<?xml", "<!DOCTYPE", "<!--", "xmlns", "Document"]
            .iter()
            .any(|markup| text.contains(markup))
}

/// Checks every transaction against `ledger`, and passes each error to `report_error` with its line
/// number. `format` supplies only the currency.
///
/// # Errors
/// Fails unless the message is complete, and each transaction has one interpretation.
pub fn parse_message(
    contents: &[u8],
    format: AmountFormat<'_>,
    mapping: &Mapping,
    ledger: &LedgerFacts,
    report_error: impl FnMut(usize, anyhow::Error),
) -> Result<Message> {
    let format = AmountFormat {
        unit: Some(AmountUnit::Major),
        decimal_separator: Some(DecimalSeparator::Point),
        ..format
    };
    let (header, body, (message_digest, salt)) = thread::scope(|scope| {
        // One salt serves all transfers, because a salt per transfer would hash the message once for each.
        let (sender, receiver) = mpsc::channel::<Option<Reference>>();
        let hasher = scope.spawn(move || {
            let first_reference = receiver.recv()?.unwrap_or(Reference(Uuid::nil()));
            let salt = derive_message_salt(first_reference, contents);
            anyhow::Ok((compute_message_digest(&salt, contents), salt.to_string()))
        });
        let (header, body) = read_message(contents, format, mapping, ledger, report_error, sender)?;
        let digests = hasher.join().unwrap_or_else(|panic| resume_unwind(panic))?;
        anyhow::Ok((header, body, digests))
    })?;
    let names = ID_COLUMNS
        .iter()
        .map(|(name, _)| *name)
        .chain(["message_salt"]);
    let mut file = PaymentFile::new_complete(names.map(str::to_owned).collect(), format);
    file.run_id = Some(header.id.clone());
    file.duplicate_window_hours = mapping.duplicate_window_hours;
    for (mut row, ids) in body.rows.into_iter().zip(body.ids) {
        let options = TransferOptions {
            message_digest: Some(message_digest),
            ..*row.transfer.options
        };
        row.transfer = row.transfer.with_options(options);
        file.add_row(row, ids.iter().chain([&salt]).map(String::as_str));
    }
    Ok(Message { header, file })
}

/// Fails unless the message has a transaction, so success implies a value in `first_reference_sender`.
fn read_message<'a, ReportError: FnMut(usize, anyhow::Error)>(
    contents: &[u8],
    format: AmountFormat<'a>,
    mapping: &'a Mapping,
    ledger: &'a LedgerFacts,
    report_error: ReportError,
    first_reference_sender: Sender<Option<Reference>>,
) -> Result<(MessageHeader, BodyParser<'a, ReportError>)> {
    let text = decode_text(contents)?;
    let mut reader = XmlReader::new(&text);
    let read_documents = || {
        let name = (find_document(&mut reader, mapping, ledger)?)
            .context("the XML has no Document in an ISO 20022 namespace")?;
        let parser = TransactionParser {
            layout: find_layout(&name)?,
            format,
            mapping,
            ledger,
        };
        let mut body = BodyParser::new(parser, report_error, first_reference_sender);
        reader.set_namespace(Some(&format!("{NAMESPACE_PREFIX}{name}")));
        let header = body.read_document(&mut reader)?;
        let id = header.get_element("MsgId")?.get_text()?.to_owned();
        reader.set_namespace(None);
        ensure!(
            find_document(&mut reader, mapping, ledger)?.is_none(),
            "the file has more than one Document; pay each from its own file"
        );
        Ok((MessageHeader { id, name }, body))
    };
    let (header, body) =
        read_documents().with_context(|| format!("line {}", reader.get_line_number()))?;
    body.check_transactions()?;
    Ok((header, body))
}

/// Passes through an envelope, which must have no values of its own, to the next `Document`, and returns the name of its message.
fn find_document(
    reader: &mut XmlReader<'_>,
    mapping: &Mapping,
    ledger: &LedgerFacts,
) -> Result<Option<String>> {
    loop {
        let depth = reader.depth();
        let element = match reader.read_start()? {
            Some(start) => start.element,
            None if depth == 0 => return Ok(None),
            None => continue,
        };
        let (namespace, local_name) = element.name[1..].rsplit_once('}').unwrap_or_default();
        match (namespace.strip_prefix(NAMESPACE_PREFIX), local_name) {
            (Some(name), "Document") => return Ok(Some(name.to_owned())),
            (None, "Document") => {
                bail!("Document has the namespace {namespace:?}, which is not of ISO 20022")
            }
            (_, "AppHdr") => {
                check_application_header(reader.read_subtree(element)?, mapping, ledger)?
            }
            _ => {}
        }
    }
}

/// Envelopes give the header and its children various namespaces, or none.
fn check_application_header(
    mut header: Element,
    mapping: &Mapping,
    ledger: &LedgerFacts,
) -> Result<()> {
    header.name = "AppHdr".into();
    for child in &mut header.children {
        child.name = child
            .name
            .rsplit('}')
            .next()
            .unwrap_or_default()
            .to_owned()
            .into();
    }
    check_children(&header, APPLICATION_HEADER_CHILDREN, mapping)?;
    check_dates(&header, &["BizPrcgDt"], mapping, ledger)?;
    match header.find_text("CpyDplct")? {
        None | Some("DUPL") => Ok(()),
        Some(code) => {
            bail!("AppHdr/CpyDplct is {code:?}, so the message is a copy for information only")
        }
    }
}
