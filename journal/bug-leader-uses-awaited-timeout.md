# A faulty leader kept its term by raising T at the voters that it served

**Found by** an independent test, by a model, of the rule by which [T covers the wait for votes](bug-needed-slow-disk.md#faulty-validators-evaded-the-rule-on-omitted-votes). That rule caused it.

**Symptom.** The faulty validators advertised the longest delay, so the voters of their blocks raised T to 4 s, and no majority suspected the leader.

| Trigger | Slowest transfer before the rule, s | With it | After the fix |
|---|---|---|---|
| Four validators, after two short terms. The leader sends its blocks 4.3 s late to two, one of which takes 160 ms per sync. | 2.8 | 18.1 | 2.4 |
| Seven validators. Two clocks are 4 s behind, and the leader's timestamps 4.95 s ahead. | 2.0 | 6.4 | 1.1 |

**Cause.** The rule assumes that the other honest validators can vote unless f + 1 suspect the leader. The slow validator's suspicion did not count for the whole term, and the two slow clocks could not vote yet.

**Fix.** A slow peer's suspicion is disregarded only for five times its own delay, and only until the term's first finalization. A block raises nothing while its timestamp is ahead of the voter's clock and of its parent's.

**Cost.** Beside a validator with syncs of 700 ms that no quorum needs, the first attack still delayed a transfer by 7.2 s, once.

**Failed attempts.** All were measured in the simulator, with a needed validator at 1 s per sync and faulty ones that forge votes.

- Counting every suspicion: gaps of up to 18.0 s instead of 10.1 s.
- Raising T only for a term's first view: transfers took up to 17.2 s instead of 8.1 s.
- Removing the rule: 18 of 24 runs exceeded 10 s, and all 24 if the faulty validators vote 1.2 s late.

**Tests.** `suspicion_of_a_slow_peer_counts_once_its_delay_does_not_explain_the_wait`, and the last two cases of `one_advertised_delay_raises_no_timeout_while_the_leader_may_be_at_fault`.
