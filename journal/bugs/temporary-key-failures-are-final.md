# Temporary failures of a key ended feeds or disabled a client

**Found by** independent tests of the clients and of public reports, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A signer's outage of 4 s during a restart of the server ended a feed with `unauthenticated`. | Every reason for a missing session counted as the server's refusal. | A `Refusal` states whether waiting can end it. A signer's error is temporary, except a rejected PIN. |
| A restart of the server during a slow signature did the same. | An unknown nonce had a final code. | It gets `session_expired`, and the client fetches another. A replayed nonce stays `unauthenticated`. |
| After one `EMFILE`, or a mode that `chmod` then corrected, a client never read its key. | Any failed load was cached until the file's modification time changed. | Only a rejected PIN is cached. |
| Four rotations that sent nothing locked a client out. | Their new keys displaced the current one from the list of four. | A new key displaces another unproven new key first. |

The third cache existed to protect tokens, and a load that timed out could still have a PIN in flight. Loads therefore hold one lock even beyond their timeout.

**Cost.** With a signer that always fails, a read now fails at its timeout instead of at once. Its error names the signer.

**Tests.** `crates/saltmarsh/tests/cli/session_faults.rs`.
