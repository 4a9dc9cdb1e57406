# A validator's previous address counted as that validator

**Found by** an independent test of the client's trust, by a model. It was a regression of the [fix for stolen administration keys](incident-procedures-incomplete.md).

**Symptom.** After an honest validator of four had moved, one liar falsified a balance and a feed, and an issuance was paid twice. Whoever answered at the previous
address confirmed results, also the absence of a payment. After three moves, reads failed with an error that named no remedy.

**Cause.** A token stayed at the validator's first address, and so did its endpoint. That address counted as the validator if it answered, and as a stopped one if not.

**Fix.** That fix assumed that nothing on the chain distinguishes a thief's update from the operator's. But the voting key signs each descriptor, so the thief of an administration key
must replace it. A token now follows an address while the validator has had only its first voting key; a later key may be the thief's, from an earlier update.
Any other new address makes the endpoint untrusted: it gets no request, is never omitted from a required count, and a timeout names it and the remedy.

A poll, a read and a submission discard what a previous address has stated. Release 0.3.0 counted such a statement for an expiry, and with an explicit `confirmation_count`.
One validator never [confirms a read](one-validator-falsifies-reads.md) of a client that lists several: it could withhold the move of the other, which then looks stopped.

**Costs.** A move after a key rotation, or with one, needs a `url` in each client with a token. A client whose endpoints are all untrusted must be restarted, even after the address is restored.

**Limits.** A new client first contacted the addresses of genesis with its tokens, until validators [proved their addresses](../token-address-proof.md).
If none of its endpoints reveals a move, a previous address that is configured as `url`, or needs no token, still counts.

**Tests.** `crates/saltmarsh-client/tests/client/moves.rs`; those with a token failed before. `moves_a_validator_to_new_addresses` again sets no `url`.
