# `proof hold` failed instead of waiting

**Found by** an independent test of the proofs, by a model.

**Symptom.** It exited with `invalid_request` while the deadline was over 5 s ahead, even for an accepted hold.

**Cause.** It requested the range up to the deadline at once, and servers refuse a time in the future.

**Fix.** It follows the feed until the hold's resolution or the deadline. A proof of a hold that is resolved by then ends with that block, so it also reveals fewer receipts.

**Tests.** `proof_of_a_hold_awaits_its_result` failed before.
