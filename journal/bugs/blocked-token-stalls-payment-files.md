# A token that blocked at the start of a payment file stalled every file of the host

**Found by** an independent test of the clients, by a model.

**Symptom.** A new file without references waited without a timeout for the token's deterministic signature. Other files of the host waited for its locks.

**Cause.** That signature was the only one that a run requested without the signer's timeout.

**Fix.** It has the timeout of 60 s too. Other files still wait for that long. The token's login and the closing of its session have no timeout, but hold none of those locks.

**Test.** `keyed_digest_fails_after_the_timeout_of_the_signer`.
