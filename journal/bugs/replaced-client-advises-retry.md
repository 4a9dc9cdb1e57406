# A replaced client advised a retry that always failed

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** After a reversal, Python's `submit_batch` and `wait_for_batch` raised `unresolved` at once and forever.

**Cause.** The error's code and advice ignored its cause.

**Fix.** The message asks for a new client, and Python's code is `chain_replaced`. The class remains `UnresolvedError`, because the outcome is still unknown.

Tests: `replaced_client_advises_a_new_client_for_an_unresolved_batch`, `test_restarts.py`.
