# Faulty validators with starved threads, floods or ground tickets (open)

**Found by** reviews and attack runs, by models. These defects had been read or seen once, and had no test. The figures are from the simulator, with 13 validators unless stated.

| Trigger | Result | Cause | Test |
|---|---|---|---|
| 0.5% of a core for 10 s, with corrupted messages | Three honest terms fail, and batches take up to 4.3 s. | Not traced; the causes are `proposal_timeout` and `leader_not_live`. | `cpu_contention_with_invalid_messages_replaces_no_honest_leader` |
| Two of seven validators do not vote, and each sends a needed one the bandwidth of its link | A transfer is not final within 10 s. | The packets fill the link before the validator can refuse them. | `transfers_become_final_while_a_flood_ignores_flow_control` |
| A commitment arrives in a validator's first minute, after its seed is known | The ground ticket wins. | A new process cannot know what came in time. | `ticket_that_is_ground_after_a_start_does_not_win` |
| f faulty validators enter the next lottery, and one honest validator briefly suspects the leader | All reveal their tickets, up to a term early. | Without the rule that f + 1 entries suffice, a faulty leader could choose whose tickets arrive in time. | `one_honest_suspicion_reveals_no_other_ticket` |

All four are expected failures, and no fix was tried. A fifth, [a censor beside late batch threads](late-batch-threads-protect-censor.md), is fixed.

## Not reproduced

**A collapse after CPU contention.** With 0.1% of a core for 10 s, finality stopped for 15.5 s and then recovered with every batch.
`network_recovers_within_10_s_from_cpu_contention_with_invalid_messages` requires that.

**Colluders that occupy all 256 backlogs of the service rule.** With 260, 300 and 360 colluders whose cheaper batches were always due, a majority suspected the censor within 1.3 s.
In the one traced run, the colluders held at most 239 backlogs. Giving the backlogs to the oldest batches changed almost nothing, and was not kept.
