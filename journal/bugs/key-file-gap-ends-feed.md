# A briefly missing key file ends a feed

**Found by** an independent test of the API and the client, by a model.

**Symptom.** A key file is missing, empty or outdated when a session opens. A feed ends instead of waiting.

**Cause.** Those errors count as permanent.

**Fix.** The failure is temporary if a key or passphrase file that the client has seen before is missing or empty, or changes during the load. A wrong path still fails at once.

**Test.** `read_waits_while_the_key_file_is_missing_or_empty`.

**Open.** A feed still ends between a rotation and the replacement of the key file. The server's refusal is the same as for a revoked key, for which waiting would hide the error.

**Expected failure.** `feed_waits_for_the_new_key_file_after_a_rotation`.
