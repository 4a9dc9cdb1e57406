# The proof of an expired hold reveals its bank's other receipts

**Found by** a review of the documented limits, by a model.

**Symptom.** Whoever verifies the expiry sees every receipt of that bank from the hold to its deadline.

**Cause.** An expiry has no receipt, so the proof is a complete range without a resolution.

**Open.** A fix needs [another proof format](../remaining-leaks.md).

**Expected failure.** `proof_of_an_expired_hold_has_no_other_receipt`.