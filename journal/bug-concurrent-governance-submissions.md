# `governance submit` reported a final change as expired

**Found by** an independent test of the core, by a model.

**Symptom.** Two operators submitted one proposal within a block interval. One command waited for 60 s, and exited with 1: `expired without executing`.

**Cause.** The command waited only for its own batch, which the other one had made invalid.

**Fix.** It also looks for the change's transition, once a second and after any error. If the change was not its own batch's, it checks the authority, as a repeated submission does.

**Cost.** An error takes one more read, so it comes a read timeout later if no validator answers.

**Test.** `reports_a_change_that_a_concurrent_submission_has_made_final`.
