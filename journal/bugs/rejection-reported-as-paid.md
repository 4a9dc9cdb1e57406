# `transfer` reported a rejection as already paid

**Found by** an independent test of payments, by a model.

**Symptom.** A delayed command got the rejection of another host's equal payment. It exited with 3, but printed `already paid`, and `"already_paid": true`.

**Cause.** Both came from `is_repeated`, which also holds for a rejection.

**Fix.** Both also need the outcome `settled`.

**Test.** `transfer_does_not_report_the_rejection_of_another_host_as_already_paid`.
