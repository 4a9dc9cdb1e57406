# `authority submit` missed the result of an expired or cancelled proposal

**Found by** a review of the authority, by a model.

**Symptom.** Repeating the submission of an executed proposal after its expiry could say only that it "may have executed". A submission
that a concurrent `set-keys` cancelled waited for about two minutes, and then reported an unknown outcome.

**Cause.** Each block with a proposal removed the expired ones from the ledger's record. While it waited, `submit` looked only for another batch of its proposal.

**Fix.** Since protocol version 4, expired proposals stay until the record of 16,384 is full. `submit` fails as soon as f + 1 validators confirm a later
revision without the proposal.

**Limit.** A proposal's absence is not conclusive after its expiry, because the record does not say whether it was ever full. `submit` says so.

**Tests.** `record_keeps_an_expired_proposal_since_version_4_until_it_is_full` and `submission_fails_as_soon_as_a_replacement_of_the_authority_cancels_it`.
