# `verify` does not accept the proof of a paid hold

**Found by** an independent test of the API and the client, by a model.

**Symptom.** `verify` gets the proof of an accepted hold from `find` or `proof hold`. It exits with 3.

**Cause.** It does not pair a hold with its acceptance.

**Fix.** Both verifiers ignore a hold whose acceptance is in the same file, also with `--require-settled`.

**Test.** `verify_accepts_the_proof_of_an_accepted_hold`.

**Open.** Both verifiers still exit with 3 if the range of `proof hold` has another, unpaid hold, which is usual for a busy bank. An independent test of this fix, by a model, found that.
