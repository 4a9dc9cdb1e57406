//! The unproven statements that end a submission without an execution, once enough validators agree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use saltmarsh_api::ErrorCode;
use saltmarsh_types::ValidatorId;

use super::Target;
use crate::confirmation::{Confirmation, is_removed};
use crate::endpoint::Endpoint;
use crate::hedge::{find_most_common, is_validator_specific};
use crate::{ClientError, SubmitError};

#[derive(Default)]
pub(super) struct Reports {
    /// Only the first statement of each validator counts.
    reporters: BTreeSet<ValidatorId>,
    /// The endpoint that made each statement. A validator's previous address confirms nothing.
    sources: BTreeMap<ValidatorId, Arc<Endpoint>>,
    expiry_reporters: Vec<ValidatorId>,
    /// Such an expiry needs no other validator.
    pub is_expiry_proven: bool,
    /// The validators that report the batch itself as invalid.
    invalidity_reporters: Vec<ValidatorId>,
    /// One error per validator that is not asked again.
    refusals: Vec<ClientError>,
}

impl Reports {
    /// It precedes the recording of what `endpoint` has answered.
    pub fn record_source(&mut self, endpoint: Arc<Endpoint>) {
        if !self.reporters.contains(&endpoint.validator) {
            self.sources.insert(endpoint.validator, endpoint);
        }
    }

    pub fn record_expiry(&mut self, validator: ValidatorId, is_proven: bool) {
        self.is_expiry_proven |= is_proven;
        if self.reporters.insert(validator) {
            self.expiry_reporters.push(validator);
        }
    }

    pub fn record_refusal(&mut self, validator: ValidatorId, error: ClientError) {
        if !self.reporters.insert(validator) {
            return;
        }
        if !error.code().is_some_and(is_validator_specific) {
            self.invalidity_reporters.push(validator);
        }
        self.refusals.push(error);
    }

    /// If the batch executes, each of these validators has lied or cannot serve this client.
    pub fn list_reporters(&self) -> impl Iterator<Item = ValidatorId> {
        self.reporters.iter().copied()
    }

    /// Returns how many validators to ask at a time. It doubles with each round of reports that
    /// await confirmation, so one false report causes one more request.
    pub fn get_parallelism(&self, target: &Target<'_>) -> usize {
        let report_count = self
            .expiry_reporters
            .len()
            .max(self.invalidity_reporters.len());
        match report_count {
            0 => 1,
            _ => target
                .client
                .get_confirmation_count()
                .saturating_sub(report_count)
                .clamp(1, report_count),
        }
    }

    /// Returns the error that the reports establish. `is_accepted` is whether any validator
    /// has accepted the batch.
    pub fn find_failure(&self, target: &Target<'_>, is_accepted: bool) -> Option<SubmitError> {
        if self.reporters.is_empty() {
            return None;
        }
        let (client, key) = (&target.client, target.key);
        let (validators, required) = (
            client.list_confirming_validators(),
            client.get_confirmation_count(),
        );
        let has_current_url = |id: &ValidatorId| {
            let pool = &client.shared.dispatch.pool;
            let source = self.sources.get(id);
            source.is_some_and(|endpoint| pool.has_current_url(endpoint))
        };
        let count_members = |reporters: &[ValidatorId]| {
            reporters
                .iter()
                .filter(|id| validators.contains(id) && has_current_url(id))
                .count()
        };
        let expiry_count = count_members(&self.expiry_reporters);
        if self.is_expiry_proven || expiry_count >= required {
            return Some(SubmitError::Expired(key));
        }
        let (members, endpoints) = (client.validator_set(), client.list_validators());
        let is_exhausted = endpoints
            .into_iter()
            .all(|id| self.reporters.contains(&id) || is_removed(&members, id));
        let is_invalid = count_members(&self.invalidity_reporters) >= required && !is_accepted;
        if !is_exhausted && !is_invalid {
            return None;
        }
        // A batch that is old enough to be expired or pruned may have executed earlier.
        let is_old = !self.expiry_reporters.is_empty()
            || self
                .refusals
                .iter()
                .any(|error| error.code() == Some(ErrorCode::HistoryPruned));
        // A validator that refuses the token does not look for an earlier execution.
        let mut voters = client.list_voters(Confirmation::Configured);
        voters.retain(|id| self.invalidity_reporters.contains(id) && has_current_url(id));
        // An untrusted follower can forward the batch that it refuses.
        let has_untrusted_reporter =
            (self.reporters.iter()).any(|&id| client.is_untrusted_follower(id));
        let is_unexecuted = (target.is_first_submission && !has_untrusted_reporter)
            || voters.len() >= client.get_required_count(Confirmation::Configured);
        let is_refused = target.mailbox.batch.is_some() && !is_accepted && !is_old && is_unexecuted;
        Some(match find_most_common(&self.refusals).cloned() {
            Some(cause) if is_refused => SubmitError::Refused { key, cause },
            Some(cause) if expiry_count == 0 => SubmitError::Unresolved { key, cause },
            _ => SubmitError::Unresolved {
                key,
                cause: ClientError::Unconfirmed {
                    actual: expiry_count,
                    required,
                },
            },
        })
    }
}
