# Catch-up without credit got a fraction of the shared rate

**Cause.** One response exhausts a server's shared account, so the next request got `Busy`. The requester then paused for 2 s,
although the account of one of four validators refills in 0.5 s. Its burst is small, so the rest of that time was lost.

**Rule.** The budget returns the time at which an account refills. If that is within 2 s of the request's arrival, the request
stays queued and is served then. The accounts, the messages and the requester are unchanged, so a requester of release 0.4.0 benefits too.

The table has KB/s in the deterministic test cluster. Its ranges have 3 KB, its shared rate is 36 KB/s, and its backfill limit is 24 KB/s.

| Validators | 4 | 7 | 10 | 16 | 31 |
|---|---|---|---|---|---|
| Catch-up before | 5.2 | 10.0 | 14.4 | 25.4 | 39.5 |
| Catch-up after | 36.4 | 32.2 | 35.6 | 38.6 | 43.0 |
| Backfill before | 5.3 | 8.6 | 11.9 | 13.0 | 13.1 |
| Backfill if its requests wait too | 12.3 | 6.8 | 5.8 | | |
| Backfill after | 5.1 | 8.9 | 12.0 | 13.1 | 13.1 |

With four real validators and 8 million accounts, the snapshot after the fifth disk loss arrived at 5.85 MiB/s. Release 0.4.0 reached 2.3 MiB/s.

**A wrong guess.** At first every request waited. That halved backfill with ten validators, because its only request in flight
waited at one peer while others could have answered. Backfill therefore still gets `Busy` at once.

Test: `requester_without_credit_gets_the_shared_rate`.

**Open.** Backfill needs several ranges in flight (`backfill_reaches_its_rate_limit`). Catch-up needs to accept an older snapshot
(`download_starts_while_the_peers_write_the_latest_snapshot`).
