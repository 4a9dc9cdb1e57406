# One validator could add others' transfers to a participant's feed

**Found by** a review of the documented limits, by a model.

**Symptom.** A feed with the `participant` filter yielded a genuine transfer between other participants, if one of its accounts was
opened after genesis. A receiver that credits by reference could take it for an incoming payment.

**Cause.** The feed is the union of f + 1 pages, and the filter knew only the owners in genesis.

**Fix.** If an entry matches neither the signer nor a known account, the feed makes a confirmed read of the participant's accounts,
and drops the entries that still do not match. That costs one read per newly used range of accounts, or per page with such an entry.
A feed from a single validator is that validator's statement, and is not checked.

**Test.** `participant_filter_checks_the_owner_of_an_account_opened_after_genesis`.
