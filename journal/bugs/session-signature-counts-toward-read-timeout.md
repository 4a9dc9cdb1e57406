# With sessions, a signer gets 15 s instead of 60 s

**Found by** an independent test of the clients with a mock token, by a model.

**Symptom.** With 16 s per signature, every `transfer` failed with a timeout that did not name the signer. With an access token, it paid.

**Cause.** The signature that opens a session counts toward `read_timeout`.

**Open.** It has no fix and no test.
