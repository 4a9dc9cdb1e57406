# A payment that waited for the chain's time failed without a cause

**Symptom.** `migrates_through_every_scheme_under_load` failed once on a slow machine. Its payments ended with
`NotSent(Timeout { timeout: 15s, last_error: None })`, while other clients of the same network worked.

**What is fixed.** One task refreshes the chain's time, and the other callers wait for its lock. They timed out with no cause, and the
background refresher discarded its own error. They now get the error of the last refresh.

**What is not explained.** Why that refresh failed for 15 s while every health check passed. Nothing was sent, so no result was wrong.
These attempts did not reproduce it:

| Attempt | Runs |
|---|---|
| A new client every 40 to 150 ms during both migrations, some with a runtime that blocks for up to 40 ms | 183 |
| The load's runtime blocks for up to 1.5 s, with 14 networks on 3 cores | 59 |
| Validators pause at random for up to 6 s | 148 |
| A stall of 40 s after a migration, with 800 waiting batches | 4 |

With 50 new clients per second from one address, health checks failed too, which is a different symptom.
