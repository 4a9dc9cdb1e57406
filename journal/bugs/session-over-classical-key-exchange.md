# A session opened over a classical key exchange

**Found by** an independent test of earlier leads, by a model.

**Symptom.** A client that offered only X25519 got a token, on a connection that can be recorded and decrypted later.

**Cause.** The route is public, and public routes skipped the check.

**Fix.** The route that issues a token checks the key exchange first.

**Tests.** `payment_data_needs_a_hybrid_key_exchange_unless_the_operator_opts_out` failed before.
