//! What applications printed while the recorder ran. Each file has one JSON value per line.
//!
//! - `NAME.payments` has a [`PaymentReport`] for each call of the outbox, and each row of a payment file.
//! - `NAME.PARTICIPANT.feed` has the output of `saltmarsh feed --json --include-rejected --include-holds`
//!   for that participant, from the start of the chain to its last transfer.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use uuid::Uuid;

use crate::event::FeedEntry;
use crate::record::responses::parse_entries;

/// The signer and the amount identify a payment, so the check does not rely on derived references.
#[derive(Clone, Debug, Deserialize)]
pub struct PaymentReport {
    pub participant: u32,
    pub amount: u64,
    /// The printed outcome and its batch. `None` if the call printed no result.
    pub result: Option<(String, Uuid)>,
    /// Whether the call permitted another attempt after a rejection.
    pub is_retry: bool,
    /// Whether the call started after every other call had ended, and after the last fault.
    pub is_last: bool,
}

#[derive(Clone)]
pub struct PrintedFeed {
    pub name: String,
    pub participant: u32,
    pub entries: Vec<FeedEntry>,
}

#[derive(Clone, Default)]
pub struct Applications {
    pub payments: Vec<PaymentReport>,
    pub feeds: Vec<PrintedFeed>,
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let bytes = std::fs::read(path)?;
    let values = serde_json::Deserializer::from_slice(&bytes).into_iter();
    Ok(values.collect::<Result<_, _>>()?)
}

impl Applications {
    /// A missing `directory` has no applications.
    pub fn load(directory: &Path) -> Result<Self> {
        let mut applications = Self::default();
        if directory.exists() {
            for entry in directory.read_dir()? {
                let path = entry?.path();
                let result = applications.add_file(&path);
                result.with_context(|| format!("cannot read {}", path.display()))?;
            }
        }
        Ok(applications)
    }

    fn add_file(&mut self, path: &Path) -> Result<()> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        match Vec::from_iter(name.split('.'))[..] {
            [_, "payments"] => self.payments.extend(read_lines::<PaymentReport>(path)?),
            [name, participant, "feed"] => self.feeds.push(PrintedFeed {
                name: name.into(),
                participant: participant.parse()?,
                entries: parse_entries(&read_lines(path)?)?,
            }),
            _ => anyhow::bail!("the name is neither NAME.payments nor NAME.PARTICIPANT.feed"),
        }
        Ok(())
    }

    pub fn list_participants(&self) -> impl Iterator<Item = u32> {
        let signers = self.payments.iter().map(|payment| payment.participant);
        signers.chain(self.feeds.iter().map(|feed| feed.participant))
    }
}
