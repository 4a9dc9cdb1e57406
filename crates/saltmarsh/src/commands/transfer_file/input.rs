//! Reads the input of `saltmarsh transfer --file`, which is a CSV file or an ISO 20022 message.

use std::path::Path;

use anyhow::{Result, ensure};
use saltmarsh_client::Participant;
use saltmarsh_iso20022::{Mapping, MessageHeader, is_xml, parse_message};
use saltmarsh_payment_file::input::{
    AmountFormat, FormatOptions, LedgerFacts, PaymentFile, draft_mapping, parse_payment_file,
    read_input,
};
use saltmarsh_types::ProtocolVersion;

use super::report::build_error_reporter;

/// Returns the payments, and the header if the file is a message.
pub async fn read_payments(
    path: &Path,
    options: &FormatOptions,
    participant: &Participant,
) -> Result<(PaymentFile, Option<MessageHeader>)> {
    let contents = read_input(path)?;
    if !is_xml(&contents) {
        let file = parse_payment_file(&contents, options, participant, build_error_reporter());
        return Ok((file.await?, None));
    }
    ensure!(
        options.amount_unit.is_none()
            && options.decimal_separator.is_none()
            && options.ignored_columns.is_empty()
            && !options.is_from_results,
        "--amount-unit, --decimal-separator, --ignore-column and --from-results apply only to CSV files"
    );
    let mapping = Mapping::read(options.mapping_path.as_deref())?;
    let client = participant.client();
    let ledger = LedgerFacts::fetch(participant, false).await?;
    let format = AmountFormat::new(client.genesis());
    let message = parse_message(&contents, format, &mapping, &ledger, build_error_reporter())?;
    let chain = client.sync_transitions().await?;
    let version = chain.latest_validator_set().protocol_version();
    ensure!(
        version >= ProtocolVersion::V5,
        "a message's digest needs protocol version 5, but the network has version {version}"
    );
    Ok((message.file, Some(message.header)))
}

pub fn draft_csv_mapping(
    path: &Path,
    options: &FormatOptions,
    participant: &Participant,
) -> Result<String> {
    let contents = read_input(path)?;
    ensure!(
        !is_xml(&contents),
        "--print-mapping applies only to CSV files; for a message, --check lists each entry that the mapping lacks"
    );
    draft_mapping(&contents, options, participant)
}
