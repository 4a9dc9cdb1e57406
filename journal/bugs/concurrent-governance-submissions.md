# `governance submit` reported a final change as expired

**Found by** an independent test of the core, by a model.

**Symptom.** Two operators submitted one proposal within a block interval. One command waited for 60 s, and exited with 1: `expired without executing`.

**Cause.** The command waited only for its own batch, which the other one had made invalid.

**Fix.** It also looks for the change's transition, once a second and after any error. If the change was not its own batch's, it checks the authority, as a repeated submission does.

**Cost.** An error takes one more read, so it comes a read timeout later if no validator answers.

Later tests, by a model, saw the same wait for the loser of two *different* proposals, which then reported an expiry or an unknown outcome (exit code 4). The command now also ends once the chain has
a later `membership_revision`, or a later `changed_height` of the updated validator, and no transition with the change. Both values only grow, so the change can never execute.

**Tests.** `reports_a_change_that_a_concurrent_submission_has_made_final`, `reports_a_proposal_that_a_concurrent_one_has_superseded`, `reports_an_update_that_a_concurrent_one_has_superseded`.
