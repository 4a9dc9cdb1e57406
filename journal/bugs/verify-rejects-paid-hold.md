# `verify` does not accept the proof of a paid hold

**Found by** an independent test of the API and the client, by a model.

**Symptom.** `verify` gets the proof of an accepted hold from `find` or `proof hold`. It exits with 3.

**Cause.** It does not pair a hold with its acceptance.

**Open.** No fix was tried.

**Expected failure.** `verify_accepts_the_proof_of_an_accepted_hold`.