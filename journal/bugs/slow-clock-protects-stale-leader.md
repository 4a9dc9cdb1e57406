# A slow clock protected a leader that held block time back

**Found by** an independent test of consensus timing, by a model.

**Symptom.** One clock of four was 10 minutes behind, and the faulty leader repeated its parent's timestamp. A transfer whose ID had the true time waited 53 s, until the term ended.

**Cause.** Only votes and proposals used the attested time (V2). The rule on stale block time, admission and the service rule used the validator's own clock.
The slow validator thus never suspected the leader, and two suspicions of four are no majority.

**Fix.** All three use the attested time if it is later than the clock.

**Cost.** While block time follows a needed slow clock, that validator can suspect an honest leader. One suspicion does not end a term.

**Tests.** `validator_with_a_slow_clock_suspects_a_leader_whose_block_time_is_stale` and `validator_with_a_slow_clock_admits_and_monitors_batches_of_the_attested_time`.
`leader_keeps_its_term_while_it_follows_a_needed_slow_clock` covers the cost.
