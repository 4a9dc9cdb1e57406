# A blocked signer had no timeout, or stopped all later signatures

**Found by.** An independent test of the clients, by a model.

**Symptom.** `transfer` without a reference sent a signature that took 70 s. After one PKCS#11 call blocked, every later
signature timed out.

**Cause.** The command signed on its own thread. The blocked call kept the mutex of the only session.

**Fix.** The command uses `sign_in_background`. A signature that waits 10 s for the session opens another one.

**Test.** `replaces_a_value_once_while_its_user_blocks`. The timeout of 60 s in the command has no test.
