# A client of one current validator and one survivor of a reversed key rotation cannot pay

**Found by** an independent test of the client's handling of restarts, by a model.

**Symptom.** `transfer` failed in 8 of 8 runs, and in 6 of 8 with release 0.5.0. Clients with three or four validators, or only the current one, pay.

**Cause.** Probably, `exclude_retired_signers` appends the survivor's reversed transitions, and `adopt_answer` then refuses the true record.

**Open.** No fix was attempted, and it has no test yet.
