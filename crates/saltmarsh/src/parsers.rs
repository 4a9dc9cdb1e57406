//! Parsers of argument values.

use anyhow::{Context, Result};
use saltmarsh_types::ParticipantId;

/// Accepts only an integer of minor units: `1,234` and `1.234` are ambiguous.
pub fn parse_amount(text: &str) -> Result<u64> {
    text.parse().with_context(|| format!("expected an integer of minor units from 0 to {} without separators, such as 1250 for 12.50", u64::MAX))
}

pub fn parse_signer(text: &str) -> Result<ParticipantId> {
    match text.to_ascii_lowercase().as_str() {
        "authority" => Ok(ParticipantId::AUTHORITY),
        "governance" => Ok(ParticipantId::GOVERNANCE),
        name => match name.strip_prefix("offline:") {
            Some(owner) => owner.parse().map(ParticipantId::get_offline_signer),
            None => name.parse(),
        }
        .context("expected a participant number, `authority`, `governance` or `offline:NUMBER`"),
    }
}

/// Returns the Unix time of an RFC 3339 timestamp, or of the start of a date in UTC.
pub fn parse_time_ms(text: &str) -> Result<u64> {
    let timestamp: jiff::Timestamp = text
        .parse()
        .or_else(|_| format!("{text}T00:00:00Z").parse())
        .context("expected a date such as 2027-01-31, or a time with an offset such as 2027-01-31T18:00:00+01:00")?;
    timestamp
        .as_millisecond()
        .try_into()
        .context("the time is before 1970")
}
