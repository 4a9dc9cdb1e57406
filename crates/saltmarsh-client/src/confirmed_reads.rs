//! Applies the rule of [`crate::confirmation`] to reads.

use std::num::NonZeroUsize;

use saltmarsh_types::ValidatorId;

use crate::confirmation::{Confirmation, Demand, find_most_frequent, is_removed};
use crate::hedge::ReadPolicy;
use crate::{Client, ClientError, Request, Response};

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

    /// Returns the servers that may supply a proven result, in ascending order. Unlike
    /// [`Self::list_confirming_validators`], it includes untrusted followers.
    pub(crate) fn list_proof_sources(&self) -> Vec<ValidatorId> {
        let (confirming, mut servers) = (self.list_confirming_validators(), self.list_validators());
        servers.retain(|&id| confirming.contains(&id) || self.is_untrusted_follower(id));
        servers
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
