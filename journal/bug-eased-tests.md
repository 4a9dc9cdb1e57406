# Tests had been eased or excluded

Found by a review of the history, by a model. Each strict form now runs beside the eased one. Where it fails, it is an expected failure
(`should_panic`), and its defect is open. The scenarios are in `crates/saltmarsh-sim/tests/scenarios/strict_bounds.rs`.

| Strict form | Result |
|---|---|
| `voter-bursts` among all attacks, 13 validators | Passes. Its failure with 151 validators has no test. |
| `demand-flood`, `starved-requests` and `fragmented-blocks` for 120 s, `unpaced-blocks` for its original 30 s | Pass. The latter also held its latency bounds for 120 s, which takes 178 s of CPU time. |
| `consecutive-failures` with a gap of over 2 s | Passes. |
| 151 validators lead at most 6 of 60 terms each | Passes in 36 s. The original 20 s have only 37 terms. |
| Combined Byzantine behaviors for 20 s, and with terms of 100 ms | Pass. The first keeps its long terms, so that no term ends at an onset. |
| A proposal with a shard of 6 MiB retains no buffer | Passes, and now expects the sender's suspension. |
| `single-transfer-flood` for 120 s | **Fails:** 7 of 33 terms are failed honest ones; p99 1,920 ms. |
| 1.5 times the bytes of an outage | **Fails:** 2.50 for `request-flood`, 1.54 for `slow-censor`. |
| `consecutive-failures` for 120 s, seeds 1 to 3 | **Fails** with seed 3: p99 2,156 ms, gap 5,775 ms. |
| 30 more participants in the genesis | **Fails:** p99 1,643 ms for `silent-leader`, gap 4,110 ms for `consecutive-failures`, 2.13 SDK requests per batch. `oversized-block` passed, and is omitted for its 146 s of CPU time. |
| A fair leader that proposes every 100 ms | **Fails:** 97 validators suspect it. |
| A verdict after 500 ms at T = 1,200 ms; 15 verdicts after five padded blocks, and after 800 + 700 ms | **Fail:** 0, 0 and 1 verdicts. |
| A peer without debt gets 60,000 bytes of the read burst | **Fails:** it gets a quarter of the 200,000. |

Three recorded defects had no test, and now have expected failures:

| Defect | Result |
|---|---|
| Late votes limit the payload | p99 7,374 ms at 8,000 single transfers/s |
| An overload on narrow links replaces honest leaders | Two honest terms fail in 8 s. |
| A censor with 20 colluding participants keeps its term | p99 2,489 ms, maximum 7,485 ms |
