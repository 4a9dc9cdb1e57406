# Tests had been eased or excluded

Found by a review of the history, by a model. Each strict form now runs beside the eased one. Where it fails, it is an expected failure
(`should_panic`), and its defect is open. The scenarios are in `crates/saltmarsh-sim/tests/sim/scenarios/strict_bounds.rs`.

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
| `censor-largest` with a genesis of protocol version 4, where faulty validators lead for 99% of the time | **Fails:** p99 1,859 ms |
| A fair leader that proposes every 100 ms | **Fails:** 97 validators suspect it. |
| A verdict after 500 ms at T = 1,200 ms; 15 verdicts after five padded blocks, and after 800 + 700 ms | **Fail:** 0, 0 and 1 verdicts. |
| A peer without debt gets 60,000 bytes of the read burst | **Fails:** it gets a quarter of the 200,000. |

Three recorded defects had no test, and now have expected failures:

| Defect | Result |
|---|---|
| Late votes limit the payload | p99 7,374 ms at 8,000 single transfers/s |
| An overload on narrow links replaces honest leaders | Two honest terms fail in 8 s. |
| A censor with 20 colluding participants keeps its term | p99 2,489 ms, maximum 7,485 ms |

## Tests that changed after release 0.3.0

A model that had written none of the changes reviewed each changed or removed line of a test. No fixture or test vector of a release was edited.

| Weaker form | Now |
|---|---|
| The [status page's test](status-page-test-races.md) tolerated two kills with any cause. | It repeats a kill only after a slow exit. |
| The check of the procedures repeated `retire-keys` after any error. | It has one attempt again. The documented delay had equaled the flush interval, without a margin, and is now two intervals. |
| The test of a replaced key's guard policy lost its order of batches with protocol version 4. | Version 3 has both orders. |
| Tests of references no longer rewrote an unchanged file. | They do. |
| February's undated payroll gained a row, so that it differs from January's. | The original input was refused: `pays_the_next_undated_payroll_whose_notes_name_its_month`. |
| A file of one row gained a second, before the retry without its date. | The original input passes since [a fix](dates-misjudge-retries.md): `pays_the_next_month_of_one_row_after_a_retry_without_the_date_column`. |
| Five expected failures of latency also accepted other violations, such as an unacknowledged batch. | They first assert that there is none. |

Three changes proved as strict. The memory test with shorter terms fails if a request retains its state. The test that replaced a mutation fails with that mutation.
Simulations keep protocol version 3, because the version determines their leaders. With version 4, 375 of 377 tests of consensus, the engine and the simulator passed
(not run: seeds, scenarios, disturbances and the SDK's). The setup of the other two assumes a certain leader or a nonempty block.

**The status page's repetition stays.** Until a killed process has closed its sockets, its peers cannot distinguish it from a slow one, and `proposal_timeout` is the correct cause. The form of release 0.3.0
asserted the other cause in that case too. The test cannot shorten an exit, and a longer timeout would ease every kill instead of only the slow ones. Threads of low priority were suspected of delaying
the exit, but eight kills beside six busy loops on one core took only 5 to 15 ms. `peers_and_the_killed_leader_itself_report_its_failed_term` still requires that one kill has the right cause.

## Tests that had not been seen failing

A model disabled or altered one rule at a time: 37 changes to the count, metric and alert of lost blocks, the index build's estimate and its checks of free space, a hung archive directory, unreadable sectors,
`--above-view` and the parser of payment files. Each test that was written for those rules, including all 19 that the parser had gained since release 0.3.0, failed with at least one change, except one that two rules satisfy, which failed without both. Five changes needed a new check:

| Change | Now fails |
|---|---|
| An index build starts although its files do not fit. | `build_of_the_account_index_starts_only_if_its_files_fit` |
| A backup does not copy by sector after a read error. | `backup_copies_by_sector_after_a_read_error` |
| The command line ignores `--above-view`. | `restart_uses_the_view_of_above_view` |
| Skipped rows do not count for the subtotal of adjacent rows. | `refuses_a_subtotal_of_one_of_two_sections_of_a_payee` |
| `SaltmarshArchiveDamaged` fires at once. | `deploy/alerts.test.yml` |

No test covers a hang while the archive's directory is inspected or created; a named pipe blocks only a read.

## Attempts that failed

**The overload on narrow links.** Every validator sends a new leader its backlog at once, which delays the votes on that leader's link, and it then misses the expected
service rate. Even a steady leader reaches only about C/6 there. Failed honest terms with seeds 0, 2 and 4:

| Change | Terms |
|---|---|
| None | 1, 3, 1 |
| A third of the forwarding rate | 0, 2, 1 |
| The same with half of the grants, and also with requests deferred during a backlog | 0, 2, 1 |
| Twice the tolerated lag in a term's first 4T | 1, 2, 1 |

The lower rate would have passed the test, which uses seed 0, without removing the defect. A lower expected service rate would worsen the censor with 20 colluders, which
needs a higher one: voters cannot tell a narrow link from a slow censor.

**The flood of single transfers.** The payload window grows until one block of about 1 MB misses the finalization timeout.

| Change | Failed honest terms | Cost |
|---|---|---|
| None | 1 and 2 in 60 s | |
| Growth by 10% instead of 40% | 0, 0, 2 and 0 in 120 s | 70,000 transfers/s with 31 validators: p99 4,373 ms instead of 504 |
| Growth by at most one full block | 0, 2 and 1 in 120 s | 8,000 single transfers/s: p99 1,238 ms instead of 943 |
| A target of 2T/5 instead of T/2 | 5 and 1 in 60 s | |

**The censor with 20 colluders.** An expected service rate of C/4 instead of C/6 lowered its p99 from 2,489 to 1,386 ms with seed 0. But the overload on narrow links then failed
4 and 6 honest terms instead of 1 and 3, and the smallest payload window cannot carry that rate. It was not kept.

**Late votes.** [No threshold is sound](../attack-simulation.md), and consensus cannot see its own send queues. One attempt replaced the limit on the payload: each validator moves its shard
subscriptions away from late voters, which relieves a congested one and gives faulty ones nothing. `oversized-block` for 62 s then had a p99 of 682 ms and a maximum of 954, against
658 and 791 with the limit, and 767 and 1,498 with neither. Only seed 0 was measured, and earlier rules failed on other seeds, so it was not kept.
