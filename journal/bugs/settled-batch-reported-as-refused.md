# A settled batch was reported as refused or rejected

**Found by.** Independent tests of the environment and of the clients, by models.

**Symptom.** After a lost response and a replaced token, `transfer` exited with 1 for a settled batch. So did a retry
with `--batch-id` in a new process. After two timeouts of `transfer --reference`, `batch` printed "no funds moved" for
the second batch, although the first had paid.

**Cause.** Only a received acceptance ruled out a refusal. A validator that refuses the token does not look for the
batch. The advice after exit code 4 named a batch, but a reference can have several.

**Fix.** `Refused` needs a refusal or a connection failure for every attempt. For a token, it also needs an ID that this
client generated and has not submitted. Anything else is `Unresolved`, with the same cause. `batch` exits with 4 for an
outcome that concerns only the guard, and the advice for a reference is to repeat the command.

**Cost.** A refusal waits up to 5 s for open attempts, and is unresolved if a validator stays silent.

**Tests.** `reports_a_refused_token_as_a_refusal_only_if_no_attempt_can_have_arrived`,
`does_not_report_a_superseded_batch_as_a_rejected_payment`.
