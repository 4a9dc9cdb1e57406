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

**Tests.** `timeout_follows_one_slow_disk_that_the_quorum_needs` and `after_two_failed_terms_the_timeout_follows_the_quorum_but_not_f_peers`.

## A step of several syncs reset T

With syncs of 1 s, a batch still took up to 14 s. One step of the slow validator took 4 s. It then counted as disconnected, no quorum was left, and T fell to the parameter,
which failed two more terms. T now keeps its value while fewer than q validators count. The highest latency fell from 13.9 to 9.9 s with 7 validators, and from 14.1 to 10.3 s with 13.
The test is `transfers_are_final_within_10_s_although_a_needed_slow_disk_pauses_for_several_syncs`.

## Faulty validators hid the slow one

They stayed connected, claimed no delay and withheld their votes. A block that is complete but not final for `view_timeout_ms` is evidence: whatever its leader did, every prompt and honest
validator could decode it and vote. A live peer without that vote and without a high delay no longer counts toward the quorum, and is suspected at once as a leader.
Terms without a finalization also count as short ones.

The longest gap in finality with syncs of 1 s, over 48 simulated runs with 4, 7 and 13 validators:

| The faulty validators | Before, s | After, s |
|---|---|---|
| Send no votes | 15.6 to 37.9 | 3.4 to 9.5 |
| Exchange no signatures | 28.0 to 60.0 | 5.2 to 11.0 |
| Only nullify | 14.0 to 29.0 | 6.2 to 12.2 |

**Failed attempts.** Exempting every peer that returned from an absence let silent faulty validators count again, with gaps of up to 18.5 s. Suspecting the leader once nullifiers and
withholding peers exceed f changed nothing.

The last two rows exceeded 10 s until [T covered the wait for votes](#faulty-validators-evaded-the-rule-on-omitted-votes). Lossy links, which cause no late steps, raise T only after twelve terms.

**Test.** `finality_continues_with_a_needed_slow_disk_while_faulty_validators_withhold_votes`.

## The raise protected a censor

Found by an independent test of the first fix, by a model. One slow disk that no quorum needed, and f false claims, kept T at 4 s. The service clock then ran 24 times slower, and
a faulty leader withheld a transfer for 11 s instead of 1 s.

The raise now ends when blocks have become final within `view_timeout_ms` for 3 s. While it lasts, it slows the service clock only in proportion to T, at most 6.7 times with the defaults.
That cost one more failed honest term in 2 of 18 simulated runs with a needed slow disk.

**Tests.** `timeout_stops_following_a_slow_disk_that_no_quorum_needs` and `censor_is_suspected_within_2_s_while_the_timeout_follows_a_needed_slow_disk`.

## Faulty validators evaded the rule on omitted votes

Found by independent tests of consensus timing, by a model. Faulty validators that voted late, or forged one vote per term, counted as prompt. T then grew only after twelve terms.

**Fix.** A validator looks at the leader instead of the voters. If it voted for a block in time and nothing keeps its peers from doing so, the leader has done its part. When that view
times out, and its voters and the slow validators are a quorum, T covers the longest advertised delay until the view is final or f + 1 peers suspect the leader. Unless an honest validator
is slow, f + 1 honest ones have then voted, so the others recover the block and a faulty leader cannot keep it from finality. Later terms start with the ordinary T.

The slowest transfer in 60 s of simulated load, over 32 runs per row: 4 and 7 validators, syncs of 700 and 1,000 ms, and 8 seeds.

| The faulty validators | Before, s | Runs over 10 s | After, s | Runs over 10 s |
|---|---|---|---|---|
| Are down | 8.2 | 0 | 7.2 | 0 |
| Send no signatures | 8.9 | 0 | 8.9 | 0 |
| Nullify only when honest ones do | 16.2 | 3 | 12.1 | 2 |
| Nullify every view at once, and send no other vote | 13.2 | 4 | 7.2 | 0 |
| Forge votes for a later view of the term | 38.8 | 32 | 13.0 | 3 |
| Vote 1.2 s late | 26.2 | 32 | 6.4 | 0 |
| Vote 3 s late | 30.7 | 22 | 7.9 | 0 |
| Notarize, never finalize, and nullify every view | 14.2 | 3 | 11.2 | 1 |
| Sign votes for other blocks | 38.8 | 32 | 39.5 | 32 |

**Failed attempts.**

- Requiring a decoded block: with four validators, the only other prompt voter had not decoded it in time.
- Removing the rule on omitted votes: up to 4 more of 32 runs per row exceeded 10 s.
- Applying the raise only after two failed terms left gaps of 13.4 s with terms of 4 s.
- Longer timeouts for the slow validator alone changed little.
- The raise moved the start of a first view's timer, and so undid itself. It is now latched for the view.
- Without the condition on a quorum, a leader that fails as late as possible briefly raised T at the few validators that it served, which two attack tests caught.
- Checking that quorum again for each following view failed five times as many terms, because finalize votes were in transit.

**Rejected on paper.** A T that grows with any time without a finalization lets each faulty leader of a run use it. Four in a row could then stop finality for over 10 s, instead of eight, without any slow validator.

**Open.** Votes for other blocks look exactly like an equivocating leader and f honest voters that it deceived. Telling them apart needs the leader's second vote to be relayed, which C6 forbids.
`finality_continues_with_a_needed_slow_disk_while_faulty_validators_vote_for_other_blocks` is an expected failure.

Real processes at first lost by this rule, because [catch-up blocked the slow validator](catch-up-blocks-slow-disk.md). It also [protected faulty leaders](leader-uses-awaited-timeout.md). Both are fixed.
Terms of the slow validator and of faulty ones can still follow each other. The expected failure is
`finality_continues_while_a_needed_slow_disk_and_a_faulty_validator_lead_in_turn`. Keeping the slow validator out of the lottery would let one faulty validator of four win half of them, and was not tried.

**Tests.** `forged_vote_in_each_term_does_not_hide_omitted_votes`, `finality_continues_with_a_needed_slow_disk_while_faulty_validators_only_nullify`,
`finality_continues_with_a_needed_slow_disk_while_faulty_validators_vote_late`, `timeout_covers_one_advertised_delay_while_a_timely_block_waits_for_votes` and
`one_advertised_delay_raises_no_timeout_while_the_leader_may_be_at_fault`.
