# Results misreported payments of other commands

**Found.** An independent test of payment files, by a model. A row that a hold had paid named the hold, whose proof says "not paid". An invoice that was paid with `--message` was a `conflict`, with advice that would pay it again.

**Cause.** The state dropped the hold's outcome, and compared options that an export cannot state.

**Fix.** The row has the acceptance's receipt and signer. A row without options matches a payment with any.

**Tests.** `a_row_that_a_hold_paid_has_the_receipt_of_its_acceptance`, `an_option_causes_a_conflict_only_if_the_row_states_another`.
