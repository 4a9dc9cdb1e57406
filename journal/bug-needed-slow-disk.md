# One slow disk stopped finality while f validators were down

**Found by** the witness, as a gap of 8.6 s, and traced in the simulator.

**Symptom.** With f validators down, one of the others took 300 to 1,000 ms per sync. Most terms failed for as long as that lasted.

**Cause.** T followed the median delay (L7), but a quorum needed the slowest validator. T grew only after twelve terms without a finalization, and fell again once blocks were final.

**Fix.** After two short terms in a row, T is at least five times the delay that the fastest q connected validators do not exceed. That ends when `view_timeout_ms` covers the delay again.
Faulty validators alone cannot raise that delay above an honest one's.

**Result.** `crash --onset-s 0 --transfers-per-s 10 --batch-size 1 --disturb-leader --disturbance-start-s 5 --duration-s 60`, the worst of seeds 0 to 2:

| Validators | Sync, ms | Gap before, s | After | Failed honest terms before | After |
|---|---|---|---|---|---|
| 4 | 500 | 3.6 | 2.4 | 26 | 3 |
| 4 | 1,000 | 25.7 | 8.5 | 20 | 3 |
| 7 | 300 | 2.7 | 1.6 | 33 | 2 |
| 7 | 500 | 23.5 | 3.8 | 30 | 2 |
| 7 | 1,000 | 38.8 | 7.3 | 20 | 5 |

**Cost.** While an honest validator is repeatedly late, faulty ones can raise T after two short terms, by false claims. Each of their failed terms then takes longer.

**Open.** With syncs of 1 s, a batch still took up to 14 s. Faulty validators that stay connected, claim no delay and withhold their votes hide the slow one from this rule.
Its claim alone cannot be told from a false one. Lossy links, which cause no late steps, also raise T only after twelve terms.

**Tests.** `timeout_follows_one_slow_disk_that_the_quorum_needs` and `after_two_failed_terms_the_timeout_follows_the_quorum_but_not_f_peers`.
The expected failure `finality_continues_with_a_needed_slow_disk_while_faulty_validators_withhold_votes` shows the remaining limit.
