//! The rule for answers without a proof: they need f + 1 members of the current epoch, of which one
//! is honest.

use std::cmp::Reverse;

use saltmarsh_types::{ValidatorId, ValidatorSet};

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
