# `verify` called a settled batch expired

**Found by** an independent test of the proofs, by a model.

**Symptom.** Two headers around an outage of 70 s passed `verify --validators --expect-expired`, on a network of protocol version 1 with a `batch_ttl_ms` of 600 s.

**Cause.** A validator set of version 1 has no parameters, so the verifier used the default validity.

**Fix.** `VerifiedRange::is_batch_expired` is false under a header of version 1, for every caller and anchor. `tools/verify_proof.py` already had that rule. No server has ever issued such a proof.

**Tests.** `blocks_around_an_outage_prove_no_expiry_under_protocol_version_1`.
