//! Confirmed reads of ledger state, which each validator answers at its own finalized height.
//!
//! A value counts for a height once `confirmation_count` validators state it at or below that height,
//! and as many at or above it. So a faulty one can neither invent a value nor move it to another time.

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_types::{Height, ValidatorId};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::confirmation::{Confirmation, Demand, find_most_frequent};
use crate::{Client, ClientError, Request, Response};

/// These rounds confirm a constant value. For one that changes with every block, a round asks for a
/// future height, because each validator answers as soon as it reaches that.
const IMMEDIATE_ROUND_COUNT: usize = 3;
/// Ends a round whose future height the chain does not reach.
const FUTURE_HEIGHT_TIMEOUT: Duration = Duration::from_secs(3);

/// The height in `value` is 0.
struct Vote<T> {
    validator: ValidatorId,
    height: Height,
    value: T,
}

/// Returns the index of the highest confirmed vote.
fn find_confirmed<'a, T: PartialEq + 'a>(
    votes: impl Iterator<Item = &'a Vote<T>> + Clone,
    required_count: usize,
) -> Option<usize> {
    let is_confirmed = |vote: &Vote<T>| {
        [Height::le, Height::ge].iter().all(|is_in_range| {
            let matching_votes = votes
                .clone()
                .filter(|other| is_in_range(&other.height, &vote.height))
                .filter(|other| other.value == vote.value);
            BTreeSet::from_iter(matching_votes.map(|other| other.validator)).len() >= required_count
        })
    };
    let candidates = votes.clone().enumerate();
    let confirmed = candidates.filter(|(_, vote)| is_confirmed(vote));
    Some(confirmed.max_by_key(|(_, vote)| vote.height)?.0)
}

fn has_voted<T>(votes: &[Vote<T>], validator: ValidatorId) -> bool {
    votes.iter().any(|vote| vote.validator == validator)
}

impl Client {
    /// `build_request` gets the `min_height` of a round.
    pub(crate) async fn read_state<T: DeserializeOwned + PartialEq>(
        &self,
        build_request: impl Fn(Option<Height>) -> Request,
        access_height: fn(&mut T) -> &mut Height,
    ) -> Result<T, ClientError> {
        let (started_at, timeout) = (Instant::now(), self.shared.options.read_timeout);
        if self.pinned_validator.is_none() && self.shared.options.verify_proofs {
            // It raises `min_height`, so it precedes the first request.
            self.confirm_epoch(timeout).await?;
        }
        let (mut votes, mut round_count, mut lead_blocks) = (Vec::<Vote<T>>::new(), 0, 0);
        let omits_validators = |count| count < self.get_required_count(Confirmation::Configured);
        loop {
            let min_height = self.get_read_height();
            let requested_height = min_height.map(|height| Height(height.0 + lead_blocks));
            let request = Request {
                has_future_height: lead_blocks > 0,
                ..build_request(requested_height)
            };
            let check_response = |response: Response| async move {
                let mut value = response.parse_json()?;
                let height = std::mem::take(access_height(&mut value));
                self.accept_height(height, min_height, &response).await?;
                let validator = response.validator;
                Ok(Vote {
                    validator,
                    height,
                    value,
                })
            };
            let get_demand = |new_votes: &[Vote<T>], required_count: usize| {
                // A round that omits validators needs all others, so their earlier votes do not count.
                let accepts_all = !omits_validators(required_count);
                let earlier_votes = votes
                    .iter()
                    .filter(|vote| accepts_all || has_voted(new_votes, vote.validator));
                if find_confirmed(earlier_votes.chain(new_votes), required_count).is_some() {
                    Demand::Required(0)
                } else if new_votes.len() < required_count {
                    Demand::Required(required_count - new_votes.len())
                } else if round_count > 0 {
                    // Simultaneous requests are answered at similar heights.
                    Demand::Optional((2 * required_count - 1).saturating_sub(new_votes.len()))
                } else {
                    Demand::for_honest_majority(new_votes.len(), 0, required_count)
                }
            };
            let policy = Confirmation::Configured.into();
            let round = self.collect_on_demand(&request, policy, check_response, get_demand);
            let round_timeout = match lead_blocks {
                0 => Duration::MAX,
                _ => FUTURE_HEIGHT_TIMEOUT,
            };
            let Ok(result) = tokio::time::timeout(round_timeout, round).await else {
                lead_blocks = 0;
                continue;
            };
            let (new_votes, required_count) = result?;
            let lowest_height = new_votes.iter().map(|vote| vote.height).min();
            let values = Vec::from_iter(new_votes.iter().map(|vote| &vote.value));
            let is_constant = find_most_frequent(&values).0 >= required_count;
            if omits_validators(required_count) {
                votes.retain(|vote| has_voted(&new_votes, vote.validator));
            }
            votes.extend(new_votes);
            if required_count > 1 {
                let members = self.list_confirming_validators();
                votes.retain(|vote| members.contains(&vote.validator));
            }
            if let Some(index) = find_confirmed(votes.iter(), required_count) {
                let mut vote = votes.swap_remove(index);
                *access_height(&mut vote.value) = vote.height;
                return Ok(vote.value);
            }
            round_count += 1;
            if is_constant && round_count < IMMEDIATE_ROUND_COUNT {
                continue;
            }
            if started_at.elapsed() > timeout {
                let is_reached = |&count: &usize| find_confirmed(votes.iter(), count).is_some();
                let cause = ClientError::Unconfirmed {
                    actual: (1..required_count).take_while(is_reached).count(),
                    required: required_count,
                };
                let pool = &self.shared.dispatch.pool;
                return Err(pool.build_timeout_error(timeout, Some(cause)));
            }
            // The latest rounds suffice, and the cost of a search is quadratic.
            let max_vote_count = 2 * required_count * IMMEDIATE_ROUND_COUNT;
            votes.drain(..votes.len().saturating_sub(max_vote_count));
            let height = self.get_read_height();
            if height == min_height {
                lead_blocks = 0;
                tokio::time::sleep(crate::backoff::DEFAULT_RETRY_DELAY).await;
            } else if height > requested_height {
                // The chain advances by about this much until the client knows a height, and again
                // until the last validator has the next request.
                let heights = height.zip(lowest_height);
                let spread = heights.map_or(0, |(high, low)| high.0.saturating_sub(low.0));
                // A longer lead than the last answer needed would only delay the next round.
                let overshoot = height.zip(requested_height);
                let overshoot = overshoot.map_or(spread, |(high, requested)| high.0 - requested.0);
                lead_blocks = (2 * lead_blocks.max(spread))
                    .min(lead_blocks + 2 * overshoot)
                    .max(1);
            }
        }
    }
}
