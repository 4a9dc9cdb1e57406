//! The latest terms that failed, and why. A suspicion that ended no term is not recorded.

use std::collections::VecDeque;

use saltmarsh_api::{FailedTerm, MAX_FAILED_TERMS};
use saltmarsh_consensus::FailureCause;
use saltmarsh_types::{ValidatorId, ValidatorSet};

/// How this validator learned of a failure.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum FailureSource {
    /// It left the term by a nullification, and may know a cause.
    Nullification(Option<FailureCause>),
    /// The final chain continues in a later term, without the last block of this one.
    Chain,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct TermFailure {
    pub term: u64,
    pub leader: Option<ValidatorId>,
    pub ended_at_ms: u64,
    pub source: FailureSource,
}

impl TermFailure {
    fn build_description(&self, validator_set: &ValidatorSet, own_id: ValidatorId) -> String {
        let Some(leader) = self.leader else {
            return format!(
                "Term {} failed before its leader was known here.",
                self.term
            );
        };
        let member = validator_set
            .members()
            .iter()
            .find(|member| member.id == leader);
        let mut name = member.map_or_else(
            || format!("Validator {leader}"),
            |member| member.name.clone(),
        );
        if leader == own_id {
            name += " (this validator)";
        }
        let reason = match self.source {
            _ if own_id.is_follower() => "for a cause that only the validators' status has",
            FailureSource::Chain => "while this validator was stopped, disconnected or behind",
            FailureSource::Nullification(cause) => {
                describe_cause(cause.unwrap_or(FailureCause::PeersNullified))
            }
        };
        format!("{name} lost term {} {reason}.", self.term)
    }
}

fn describe_cause(cause: FailureCause) -> &'static str {
    match cause {
        FailureCause::LeaderNotLive => "because it was disconnected, silent or behind",
        FailureCause::LeaderNullified => "because it voted to end the term itself",
        FailureCause::PeersNullified => {
            "because of a fault that other validators saw; their status has the cause"
        }
        FailureCause::Equivocation => "because it proposed two blocks for one view",
        FailureCause::InvalidBlock => "because it proposed an invalid block",
        FailureCause::Censorship => "because its blocks omitted pending batches",
        FailureCause::StaleTimestamp => "because its blocks' timestamps were too old",
        FailureCause::ProposalTimeout => "because its proposal did not arrive in time",
        FailureCause::FinalizationTimeout => "because its block did not become final in time",
        FailureCause::TermTimeout => "because it did not end the term in time",
    }
}

/// The latest failure comes first.
#[derive(Debug, Clone, Default)]
pub(crate) struct TermHistory(VecDeque<TermFailure>);

impl TermHistory {
    /// Ignores a `failure` whose term is already listed.
    pub fn record_failure(&mut self, failure: TermFailure) {
        if self.0.iter().all(|listed| listed.term != failure.term) {
            // Catch-up reports a failure after later ones.
            let index = self
                .0
                .partition_point(|listed| listed.ended_at_ms > failure.ended_at_ms);
            self.0.insert(index, failure);
            self.0.truncate(MAX_FAILED_TERMS);
        }
    }

    pub fn list_failed_terms(
        &self,
        validator_set: &ValidatorSet,
        own_id: ValidatorId,
    ) -> Vec<FailedTerm> {
        let failed_terms = self.0.iter().map(|failure| FailedTerm {
            term: failure.term,
            leader: failure.leader,
            ended_at_ms: failure.ended_at_ms,
            cause: match failure.source {
                FailureSource::Nullification(cause) => cause.map(|cause| cause.name().to_owned()),
                FailureSource::Chain => None,
            },
            description: failure.build_description(validator_set, own_id),
        });
        failed_terms.collect()
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::testing::{TestConfig, TestNetwork};

    use super::*;

    #[test]
    fn follower_does_not_explain_a_failure_by_its_own_absence() {
        let network = TestNetwork::new(&TestConfig::default());
        let failure = TermFailure {
            term: 7,
            leader: Some(ValidatorId(1)),
            ended_at_ms: 0,
            source: FailureSource::Chain,
        };
        for (own_id, is_absent) in [(ValidatorId(0), true), (ValidatorId::FIRST_FOLLOWER, false)] {
            let description = failure.build_description(network.validators(), own_id);
            assert_eq!(description.contains("was stopped"), is_absent);
        }
    }

    #[test]
    fn keeps_the_first_report_of_each_of_the_latest_terms() {
        let build_failure = |term, source| TermFailure {
            term,
            leader: None,
            ended_at_ms: 1000 * term,
            source,
        };
        let nullification = FailureSource::Nullification(Some(FailureCause::ProposalTimeout));
        let mut history = TermHistory::default();
        for term in (10..100).chain([101]) {
            history.record_failure(build_failure(term, nullification));
        }
        for term in [5, 100, 101] {
            history.record_failure(build_failure(term, FailureSource::Chain));
        }
        let expected = (0..=101).rev().take(MAX_FAILED_TERMS).map(|term| {
            build_failure(
                term,
                if term == 100 {
                    FailureSource::Chain
                } else {
                    nullification
                },
            )
        });
        assert_eq!(history.0, expected.collect::<Vec<_>>());
    }
}
