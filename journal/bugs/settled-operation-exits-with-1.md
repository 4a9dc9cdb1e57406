# An operation that settled exited with 1

**Found** by an independent test of the clients and verifiers, by a model. With standard output on a full disk, `authority submit` issued
money and reported a failure.

**Cause.** Only `transfer` distinguished a failed report from a failed payment.

**Fix.** Every command that changes the ledger prints with `print_settlement`, whose errors have exit code 5.

**Tests.** `an_operation_that_settled_exits_with_5_if_its_report_cannot_be_written`.
