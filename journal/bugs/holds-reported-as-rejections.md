# Several readers of outcomes did not know holds

**Found by** an independent test of the operator's tools, and a review, by a model.

**Symptom.** `audit` counted an accepted hold as a rejected transfer. The status page showed every hold as "rejected (held)". `find` left an expired hold unresolved for good.
A CSV statement did not show that a row was an acceptance, whose signer is the payee's bank.

**Cause.** Before holds, an outcome was either `settled` or a rejection, and `is_settled` invites that reading.

**Fix.** `Outcome::get_effect` has three values, on which the audit, `verify` and the printed outcomes match. The audit counts `held_transfer_count` separately.
`find` and the status page compare the deadline with the last searched block. A resolution that leaves its hold open no longer counts as closing it. The CSV has five more columns.

**Rejected.** Removing holds from `rejected_count` in the JSON of `verify`. A program that takes 0 for "all are paid" would then accept a hold as a payment.

**Tests.** `only_the_acceptance_of_a_hold_is_proven_and_listed_as_a_payment` and `proof_of_a_hold_awaits_its_result` failed before. A browser test shows the four states of a hold.
