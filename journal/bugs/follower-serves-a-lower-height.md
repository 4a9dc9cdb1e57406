# A follower with an old disk served a lower height

**Symptom.** The witness reported P4 for a follower under randomized faults: it showed height 1,027, restarted on a copy of its disk that was 2 s old, and showed 1,019.
One of its four sources had been paused for 2 s, and resumed at that moment. It happened twice in one run of 170 s, and in none of four others.

**Cause.** The follower served from the lowest of its sources' first claims. The source that had been paused claimed an old height, and its blocks were recent enough.

**Options.**

| Rule | Result |
|---|---|
| The highest claim | One faulty source keeps the follower from serving. |
| The claims of a quorum, as for a validator | A follower may have one source. |
| A block whose timestamp is `max_clock_skew_ms` after the start | Exact, but every start takes 5 s longer. |
| A block whose timestamp is after the start | A start takes one more block, but block time that is ahead defeats it. |
| That block once the claims of all sources are reached, and otherwise the exact rule | Chosen. A start takes 5 s longer only while a source is down or claims a higher block. |

The age of the block is compared with the uptime, so a wall clock that is corrected after the start does not block the follower.

**Limit.** If block time is ahead by more than `max_clock_skew_ms`, as just after a coordinated restart, or if a faulty source understates its height while block time is ahead, only the claims protect the follower.

**Test.** `follower_with_an_empty_disk_serves_no_lower_height_from_a_source_that_lags`, `block_time_that_is_ahead_does_not_prove_a_height_below_a_source`.

**Expected failure.** `block_time_that_is_ahead_by_over_the_skew_does_not_prove_a_height_below_a_source`.