//! The rule for answers without a proof: they need f + 1 members of the current epoch, of which one
//! is honest.

use std::cmp::Reverse;
use std::num::NonZeroUsize;

use saltmarsh_types::{ValidatorId, ValidatorSet};

use crate::hedge::ReadPolicy;
use crate::{Client, ClientError, Request, Response};

/// How many validators a read needs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Confirmation {
    /// Any one validator.
    #[default]
    None,
    /// `confirmation_count` members, or all that the client can use if they are fewer, less those
    /// that [`Outages`](crate::outage::Outages) omits. One validator suffices without `verify_proofs`.
    Configured,
    /// `confirmation_count` members.
    Full,
}

/// How many further validators a read asks, given its responses so far. With 0, it ends.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Demand {
    Required(usize),
    /// They could improve the result, but the read also ends if none answers in time.
    Optional(usize),
}

impl Demand {
    /// Returns the demand of a read whose result is what `required_count` responses have in common. A
    /// faulty validator can reduce that at will, but not once an honest majority has answered.
    /// `sufficient_count` of the `response_count` responses have the whole result.
    pub fn for_honest_majority(
        response_count: usize,
        sufficient_count: usize,
        required_count: usize,
    ) -> Self {
        let max_count = (2 * required_count - 1).saturating_sub(response_count);
        let missing_count = required_count.saturating_sub(sufficient_count);
        Self::Optional(missing_count.min(max_count))
    }
}

/// Whether `validator` was a member before the epoch of `members`, and no longer is.
pub(crate) fn is_removed(members: &ValidatorSet, validator: ValidatorId) -> bool {
    validator < members.fields().next_validator_id && members.find_member(validator).is_none()
}

/// Returns the number of occurrences and the first index of the most frequent of `values`.
pub(crate) fn find_most_frequent<T: PartialEq>(values: &[T]) -> (usize, usize) {
    let count_votes = |value| values.iter().filter(|&other| other == value).count();
    let counts = values.iter().map(count_votes).zip(0..);
    counts
        .min_by_key(|&(count, _)| Reverse(count))
        .unwrap_or_default()
}

impl Client {
    /// Returns how many validators must agree on a result that has no proof, in the latest epoch
    /// that this client knows.
    pub fn get_confirmation_count(&self) -> usize {
        self.shared
            .options
            .confirmation_count
            .map_or_else(|| self.validator_set().max_faulty() + 1, usize::from)
    }

    /// Whether `validator` is a follower whose statements count for nothing. Only a client that
    /// explicitly trusts any single endpoint accepts them.
    pub(crate) fn is_untrusted_follower(&self, validator: ValidatorId) -> bool {
        validator.is_follower() && self.shared.options.confirmation_count != Some(NonZeroUsize::MIN)
    }

    /// Returns the validators with an endpoint whose statements count toward a confirmation.
    pub(crate) fn list_confirming_validators(&self) -> Vec<ValidatorId> {
        let (members, mut validators) = (self.validator_set(), self.list_validators());
        // An explicit count is a statement about the endpoints, so it needs no knowledge of the epoch.
        let accepts_later_members = self.shared.options.confirmation_count.is_some();
        validators.retain(|&validator| {
            members.find_member(validator).is_some()
                || (accepts_later_members
                    && !is_removed(&members, validator)
                    && !self.is_untrusted_follower(validator))
        });
        validators
    }

    /// Whether the client has `confirmation_count` honest endpoints, whichever validators are faulty.
    pub(crate) fn can_outvote_faults(&self) -> bool {
        self.list_confirming_validators().len() >= 2 * self.get_confirmation_count() - 1
    }

    /// Returns the validators that count for `confirmation`. Those without a token lower the required
    /// count, so they must not help to reach it.
    pub(crate) fn list_voters(&self, confirmation: Confirmation) -> Vec<ValidatorId> {
        let mut validators = self.list_confirming_validators();
        if confirmation != Confirmation::Full
            && self.get_required_count(Confirmation::Configured) < self.get_confirmation_count()
        {
            validators.retain(|&validator| self.shared.dispatch.pool.has_access(validator));
        }
        validators
    }

    /// The result holds only after [`Self::confirm_epoch`].
    pub(crate) fn get_required_count(&self, confirmation: Confirmation) -> usize {
        match confirmation {
            Confirmation::Configured if self.shared.options.verify_proofs => {
                let mut validators = self.list_confirming_validators();
                validators.retain(|&validator| self.shared.dispatch.pool.has_access(validator));
                validators.len().clamp(1, self.get_confirmation_count())
            }
            Confirmation::None | Confirmation::Configured => 1,
            Confirmation::Full => self.get_confirmation_count(),
        }
    }

    /// Returns the result of `check_response` on which the validators of `confirmation` agree. After a
    /// disagreement, it asks enough of them to outvote the faulty ones. The client must not be pinned.
    pub(crate) async fn read_confirmed<T: PartialEq, F>(
        &self,
        request: &Request,
        confirmation: Confirmation,
        check_response: impl Fn(Response) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let get_demand = |results: &[T], required_count: usize| {
            Demand::Required(required_count.saturating_sub(find_most_frequent(results).0))
        };
        let policy = ReadPolicy::from(confirmation);
        let (mut results, _) = self
            .collect_on_demand(request, policy, check_response, get_demand)
            .await?;
        Ok(results.swap_remove(find_most_frequent(&results).1))
    }
}
