//! pacs.002: the status of each row of a run.

use std::io::Write;

use anyhow::Result;
use saltmarsh_payment_file::input::PaymentFile;
use saltmarsh_payment_file::{RowState, Run, format_timestamp};
use saltmarsh_types::Outcome;

use super::xml::{XmlWriter, is_uetr, shorten_id};
use crate::input::MessageHeader;

/// `header` is that of the message from which `file` was parsed, or `None` for a CSV file.
pub fn write_status_report(
    output: impl Write,
    run: &Run<'_>,
    file: &PaymentFile,
    header: Option<&MessageHeader>,
) -> Result<()> {
    let mut xml = XmlWriter::start_message(output, "pacs.002.001.10", "FIToFIPmtStsRpt")?;
    let (id, name) = header.map_or((run.identity().run_id.as_str(), "CSV"), |header| {
        (&header.id, &header.name)
    });
    xml.write_parent("OrgnlGrpInfAndSts", |xml| {
        xml.write_id("OrgnlMsgId", &shorten_id(id, run.identity().run_tag()))?;
        xml.write_value("OrgnlMsgNmId", name)?;
        xml.write_value("OrgnlNbOfTxs", file.rows.len())
    })?;
    for (row_index, (row, state)) in file.rows.iter().zip(run.list_states()).enumerate() {
        xml.write_parent("TxInfAndSts", |xml| {
            match header {
                Some(_) => {
                    xml.write_value("StsId", row_index + 1)?;
                    let names = ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId"].into_iter();
                    (names.zip(file.list_source_fields(row_index))).try_for_each(
                        |(name, id)| xml.write_id(name, &shorten_id(id, row_index + 1)),
                    )?;
                }
                None => xml.write_value("StsId", row.line_number)?,
            }
            let transfer = &row.transfer;
            let reference = transfer.options.original_reference.or(transfer.reference);
            if let Some(reference) = reference.filter(is_uetr) {
                xml.write_value("OrgnlUETR", reference)?;
            }
            write_state(xml, state, run.is_registered())?;
            match state.get_receipt() {
                Some(_) => {
                    xml.write_value("ClrSysRef", run.identity().references[row_index].0.simple())
                }
                None => Ok(()),
            }
        })?;
    }
    xml.finish_message()
}

fn write_state(
    xml: &mut XmlWriter<impl Write>,
    state: &RowState,
    is_registered: bool,
) -> Result<()> {
    let (code, details) = match state {
        RowState::Open { .. } if is_registered => return xml.write_value("TxSts", "PDNG"),
        RowState::Open { .. } => return xml.write_value("TxSts", "RCVD"),
        RowState::Settled(receipt) => {
            xml.write_value("TxSts", "ACSC")?;
            xml.write_value(
                "FctvIntrBkSttlmDt/DtTm",
                format_timestamp(receipt.timestamp_ms),
            )?;
            return xml.write_value("AcctSvcrRef", receipt.cursor);
        }
        RowState::Rejected(receipt) => (
            get_reason_code(receipt.outcome),
            receipt.outcome.to_string(),
        ),
        RowState::Duplicate(receipt) | RowState::Conflict(receipt) => {
            let (status, cursor) = (state.get_status(is_registered), receipt.cursor);
            (
                "AM05",
                format!("{status}: the reference was paid at {cursor}"),
            )
        }
    };
    xml.write_value("TxSts", "RJCT")?;
    xml.write_parent("StsRsnInf", |xml| {
        xml.write_value("Rsn/Cd", code)?;
        xml.write_value("AddtlInf", details)
    })
}

/// Returns the `ExternalStatusReason1Code` of a rejection. `NARR` refers to the text beside it.
fn get_reason_code(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::UnknownAccount => "AC01",
        Outcome::PayerNotOwned => "AC02",
        Outcome::PayeeClosed => "AC04",
        Outcome::PayerBlocked | Outcome::PayeeBlocked => "AC06",
        Outcome::NotAuthorized | Outcome::AcceptanceRequired => "AG01",
        Outcome::ParticipantSuspended => "AG10",
        Outcome::Overflow => "AM02",
        Outcome::InsufficientFunds => "AM04",
        _ => "NARR",
    }
}
