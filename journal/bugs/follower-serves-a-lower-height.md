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
| A block whose timestamp is after the start | Chosen. A start takes one more block. |

The age of the block is compared with the uptime, so a wall clock that is corrected after the start does not block the follower.

**Limit.** If block time is ahead of the follower's clock by more than the restart takes, only the claims protect it.

**Test.** `follower_with_an_empty_disk_serves_no_lower_height_from_a_source_that_lags`.
