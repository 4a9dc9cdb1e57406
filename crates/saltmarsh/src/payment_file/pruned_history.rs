//! Lets a new file without references disregard pruned payments, once every endpoint has been asked for them.
//!
//! No pruned block has a reference that is yet to be generated. It can have a copy's payments, and
//! a validator that is down can be the only one that retains it.

use std::path::Path;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use saltmarsh_api::ErrorCode;
use saltmarsh_api::files::replace_private_file;
use saltmarsh_client::outbox::{Anchor, OutboxOptions};
use saltmarsh_client::{Client, Participant};
use saltmarsh_types::{Decode, Encode, Height, impl_struct_codec};

use super::arguments::FileArguments;
use super::file::PaymentFile;
use super::history::find_state_path;
use super::lookup::Rows;

/// The last gap for which all endpoints have answered.
struct AnsweredGap {
    end: Height,
    anchor: Anchor,
}

impl_struct_codec!(AnsweredGap { end, anchor });

impl<'a> Rows<'a> {
    /// Like [`Self::open`], but a file without a journal and references accepts a gap in the record.
    pub async fn open_file(
        arguments: &'a FileArguments,
        input_path: &'a Path,
        file: &'a PaymentFile,
        participant: &'a Participant,
        mut options: OutboxOptions,
        has_journal: bool,
    ) -> Result<Self> {
        let is_implicit =
            !options.accept_pruned_history && !has_journal && file.count_references() == 0;
        options.accept_pruned_history |= is_implicit;
        let open_rows = || Self::open(arguments, input_path, file, participant, options.clone());
        let mut rows = open_rows().await?;
        if !is_implicit || arguments.allow_duplicate {
            return Ok(rows);
        }
        let (client, mut end) = (participant.client(), rows.find_gap_end().await?);
        if end == Height(0) {
            return Ok(rows);
        }
        let path = find_state_path(participant, "gap")?;
        let stored = std::fs::read(&path).ok();
        let is_answered = match stored.and_then(|bytes| AnsweredGap::from_bytes(bytes).ok()) {
            Some(gap) => gap.end == end && gap.anchor.is_on_chain(client).await == Ok(true),
            None => false,
        };
        if !is_answered {
            rows.close().await;
            check_endpoints(client).await?;
            // A validator can have returned only now, and a new outbox searches the gap again.
            rows = open_rows().await?;
            end = rows.find_gap_end().await?;
            rows.outbox.search_gap().await?;
        }
        // A recent anchor needs no archive for its proof.
        if let Some(anchor) = Anchor::from_client(client) {
            replace_private_file(&path, &AnsweredGap { end, anchor }.to_bytes())?;
        }
        Ok(rows)
    }

    async fn find_gap_end(&self) -> Result<Height> {
        self.outbox.find_payments(&[]).await?;
        Ok(self.outbox.get_gap_end().await?)
    }
}

/// Fails unless each member among the endpoints answers.
async fn check_endpoints(client: &Client) -> Result<()> {
    let (members, mut validators) = (client.validator_set(), client.list_validators());
    validators.retain(|&validator| members.find_member(validator).is_some());
    let check_endpoint = async |validator| {
        let Err(error) = client.pin_validator(validator).get_status().await else {
            return Ok(());
        };
        if let Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden) = error.code() {
            return Ok(());
        }
        Err(error).with_context(|| format!(
            "the running validators have pruned payments that this host has not read, which can be those of a copy. Validator {validator} may retain them, but does not answer. \
             Run again when it answers, omit its endpoint, or pass --accept-pruned-history"
        ))
    };
    try_join_all(validators.into_iter().map(check_endpoint))
        .await
        .map(drop)
}
