# A hold's cursor is tagged before the records are fetched

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** After a reversal, a new client sends a hold to validators of release 0.5.0. It then takes another hold for a reversed one, and returns untagged cursors.

**Cause.** `get_hold_cursor` marks the restart records as checked, although nothing has fetched them.

**Open.** No fix was tried.

**Expected failure.** `client_that_has_made_a_hold_cursor_refuses_a_reversed_one`.