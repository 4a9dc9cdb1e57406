# A refused payment was reported as failed, and settled later

**Found by** an independent test of the clients, by a model.

**Symptom.** `transfer` exited with 1 for a suspended participant. The authority resumed the participant, one faulty validator submitted the batch that it had refused, and the payment settled.

**Cause.** The exit code and `may_have_executed` took a refusal for a terminal status. But a refusal describes only the current state, and the validators have the signed batch.

**Fix.** `SubmitError::get_unresolved_key` is the one rule for a sent batch without a terminal status, and it includes every refusal. Exit codes, the advice for operations and the outbox use it.
The outbox also remembers a refused batch when it signs again with another key. Python's `RefusedError` is an `UnresolvedError`.

**Rejected.** A list of permanent causes. A key can be registered, a signer added and a protocol upgraded within a batch's minute, and `malformed_batch` covers causes of both kinds.

**Costs.** A wrong key with a valid token gives exit code 4 instead of 1. A wrong token or session key still gives 1, because nothing is signed.

**Tests.** `pays_each_reference_once_across_a_suspension` failed before. The tests of unknown signers, old keys and old protocol versions now expect exit code 4.
