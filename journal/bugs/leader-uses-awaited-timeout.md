# False delays raised T for blocks that honest validators could not vote for

**Found by** an independent test, by a model, of the rule by which [T covers the wait for votes](needed-slow-disk.md#faulty-validators-evaded-the-rule-on-omitted-votes). That rule caused it.

**Symptom.** The faulty validators advertised the longest delay, so the voters of their blocks raised T to 4 s, and no majority suspected the leader.

| Trigger | Slowest transfer before the rule, s | With it | After the fix |
|---|---|---|---|
| Four validators, after two short terms. The leader sends its blocks 4.3 s late to two, one of which takes 160 ms per sync. | 2.8 | 18.1 | 2.4 |
| Seven validators. Two clocks are 4 s behind, and the leader's timestamps 4.95 s ahead. | 2.0 | 6.4 | 1.1 |
| Four validators, and one clock 30 s behind. The faulty one does not vote, and six terms of honest leaders fail after 5 s each. | 5.7 | 28.4 | 6.1 |

**Cause.** The rule assumes that the other honest validators can vote unless f + 1 suspect the leader. The slow validator's suspicion did not count for the whole term, and at most f slow clocks could not vote yet.

**Fix.** A slow peer's suspicion is disregarded only for five times its own delay, and only until the term's first finalization. A block raises nothing while a suspecting peer advertises a clock that refuses its timestamp.

**Cost.** Beside a validator with syncs of 700 ms that no quorum needs, the first attack still delayed a transfer by 7.2 s, once.

**Open.** An honest slow clock beside a false delay looks like an honest slow disk beside a false clock. Faulty validators that vote late and advertise slow clocks therefore hide a needed slow disk, as before the rule.
The expected failure is `finality_continues_with_a_needed_slow_disk_while_late_voters_advertise_slow_clocks`.

**Failed attempts.** Comparing the timestamp with the voter's own clock missed the third trigger. The others were measured in the simulator, with a needed validator at 1 s per sync and faulty ones that forge votes.

- Counting every suspicion: gaps of up to 18.0 s instead of 10.1 s.
- Raising T only for a term's first view: transfers took up to 17.2 s instead of 8.1 s.
- Removing the rule: 18 of 24 runs exceeded 10 s, and all 24 if the faulty validators vote 1.2 s late.

**Tests.** `suspicion_of_a_slow_peer_counts_once_its_delay_does_not_explain_the_wait`, and the last two cases of `one_advertised_delay_raises_no_timeout_while_the_leader_may_be_at_fault`.
