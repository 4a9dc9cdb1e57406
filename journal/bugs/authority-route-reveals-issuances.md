# A participant could find another bank's issuance

**Found by** an independent test of the ledger, by a model.

**Symptom.** With a guessable reference, 1,000 requests to `/v1/authority` revealed the account, amount and batch of an issuance.

**Cause.** The lookup of a `proposal_digest` also finds the unsalted keys of the authority's transfers, and every participant could use it.

**Fix.** It needs the scope of the authority, an auditor or an operator.

**Tests.** `participant_cannot_look_up_a_proposal_of_the_authority` failed before.
