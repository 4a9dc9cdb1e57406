# A follower that refused a block proof hid a reversal from a running feed

**Found by** an independent test of the client's handling of restarts, by a model.

**Symptom.** A client listed one follower, and a restart reversed a payment that its feed had returned. The follower omitted the record and refused block proofs. The feed continued, and skipped a payment at a reused height. Release 0.5.0 fails with `unconfirmed`.

**Cause.** Without a proof that a later block descends from the tip, `link_block` used the weaker check for heights. A feed's position depends on that tip.

**Fix.** An untrusted follower's block needs that proof, or the records of f + 1 validators.

**Cost.** A client with fewer than f + 1 validators that was idle for `batch_ttl_ms` gets no later block from a follower that lacks the header of its tip. It needs another server or a new client.

**What remains.** With such a follower, a waiting Python feed returned neither an entry nor an error for about 2 minutes, after which the test was stopped.
A validator keeps the weaker check, so that pruning does not disable a client of one honest validator. By the code, a faulty one can hide a reversal from such a client in the same way.

Tests: `follower_that_refuses_a_block_proof_replaces_no_reversed_tip`, `client_of_one_validator_continues_without_the_header_of_its_tip`.
