//! Which endpoints a read can do without, if the client lists too few to spare any.
//!
//! A stopped validator is one of the f faulty ones, so fewer of the others can lie. An unreachable one
//! may be honest and cut off, so a read omits at most one. Two always remain, because a validator that
//! has moved looks stopped while another one withholds that transition. See
//! `journal/bugs/one-validator-falsifies-reads.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use saltmarsh_api::{ErrorCode, paths};
use saltmarsh_types::ValidatorId;
use tokio::time::Instant;

use crate::endpoint::Endpoint;
use crate::{Client, ClientError, Request};

const MIN_REMAINING_COUNT: usize = 2;
/// An endpoint that does not answer within this time is unreachable.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Outage {
    /// Its host refuses connections, or its proxy answers that it has no server.
    Stopped,
    /// Includes `not_ready`, which a faulty peer can cause during catch-up.
    Unreachable,
}

/// The request has no `min_height`, because another validator can be ahead of an honest one at will.
async fn find_outage(endpoint: &Endpoint) -> Option<Outage> {
    if endpoint.has_timed_out_recently() {
        return Some(Outage::Unreachable);
    }
    let (request, started_at) = (Request::new(paths::NETWORK, &[], ()), Instant::now());
    let exchange = async {
        endpoint
            .start_request(&request)
            .await?
            .read_body()
            .await?
            .check_status()
    };
    match tokio::time::timeout(CHECK_TIMEOUT, exchange).await {
        Ok(Ok(_)) => None,
        Ok(Err(error)) if error.is_bad_gateway() => Some(Outage::Stopped),
        Ok(Err(ClientError::Api { response, .. })) => {
            matches!(response.code, ErrorCode::NotReady | ErrorCode::Unrecognized)
                .then_some(Outage::Unreachable)
        }
        Ok(Err(_)) if endpoint.has_refused_since(started_at) => Some(Outage::Stopped),
        Ok(Err(_)) => Some(Outage::Unreachable),
        Err(_) => {
            endpoint.record_timeout();
            Some(Outage::Unreachable)
        }
    }
}

/// The outages that one read has observed. A validator that has answered it has none.
#[derive(Default)]
pub(crate) struct Outages {
    outages: BTreeMap<ValidatorId, Outage>,
    answered: BTreeSet<ValidatorId>,
    /// The validators with a check in progress, and those with a completed one.
    checking: BTreeSet<ValidatorId>,
    checked: BTreeSet<ValidatorId>,
    checks: FuturesUnordered<BoxFuture<'static, (ValidatorId, Option<Outage>)>>,
}

impl Outages {
    /// Does nothing while a check of `endpoint` is in progress, or if no outage could lower the count
    /// that `client` requires of its `voter_count` validators.
    pub fn start_check(&mut self, client: &Client, voter_count: usize, endpoint: Arc<Endpoint>) {
        let validator = endpoint.validator;
        if client.shared.options.confirmation_count.is_none()
            && (MIN_REMAINING_COUNT + 1..=2 * client.validator_set().max_faulty())
                .contains(&voter_count)
            && !endpoint.is_untrusted
            && !self.answered.contains(&validator)
            && self.checking.insert(validator)
        {
            let check = async move { (validator, find_outage(&endpoint).await) };
            self.checks.push(check.boxed());
        }
    }

    /// Waits until a check changes the outages, or is the first of its validator.
    /// Cancelling the call loses no result.
    pub async fn wait_for_change(&mut self) {
        while let Some((validator, outage)) = self.checks.next().await {
            self.checking.remove(&validator);
            let is_first = self.checked.insert(validator);
            let outage = outage.filter(|_| !self.answered.contains(&validator));
            let previous = match outage {
                Some(outage) => self.outages.insert(validator, outage),
                None => self.outages.remove(&validator),
            };
            if is_first || previous != outage {
                return;
            }
        }
        std::future::pending().await
    }

    pub fn has_unchecked_validator(&self) -> bool {
        !self.checking.is_subset(&self.checked)
    }

    pub fn record_answer(&mut self, validator: ValidatorId) {
        self.answered.insert(validator);
        self.outages.remove(&validator);
    }

    /// Returns how many of `voters` remain without those that the read can omit. Some remain.
    pub fn count_remaining(&self, voters: &[ValidatorId], max_faulty: usize) -> usize {
        let count_outages = |outage| {
            let has_outage = |voter: &&ValidatorId| self.outages.get(voter) == Some(&outage);
            voters.iter().filter(has_outage).count()
        };
        let stopped_count = count_outages(Outage::Stopped).min(max_faulty);
        let running_count = voters.len() - stopped_count;
        let can_omit_unreachable = stopped_count < max_faulty;
        let unreachable_count = count_outages(Outage::Unreachable).min(can_omit_unreachable.into());
        (running_count - unreachable_count).max(voters.len().clamp(1, MIN_REMAINING_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a faulty validator could lie, and then lower the required count by stopping.
    #[tokio::test]
    async fn check_that_ends_after_an_answer_does_not_omit_its_validator() {
        let voters = [0, 1, 2].map(ValidatorId);
        for (has_answered, expected_count) in [(false, 2), (true, 3)] {
            let mut outages = Outages::default();
            let check = std::future::ready((voters[0], Some(Outage::Stopped)));
            outages.checks.push(check.boxed());
            if has_answered {
                outages.record_answer(voters[0]);
            }
            outages.wait_for_change().await;
            assert_eq!(outages.count_remaining(&voters, 2), expected_count);
        }
    }
}
