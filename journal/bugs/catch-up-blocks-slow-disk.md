# Catch-up kept a needed slow disk from voting for up to 10 s

**Found by** tracing real validators, after an independent test of consensus timing, by a model, had measured transfers of over 10 s that the simulator did not show.

**Symptom.** One validator of four was down or sent no votes, and another took 0.7 to 1 s per sync. Its consensus thread ran no step for 3.6 to 10.1 s at a time, so terms failed and its peers disconnected it.

**Cause.** While a step synced its finalization, the block store's tip stood still and the peers claimed a lead. Catch-up started, and downloaded blocks that consensus already held.
The consensus thread then synced the target in addition to its step, and flushed the block store for the import, even if consensus had stored the blocks meanwhile. A flush takes several syncs, and waits for the archiver's.
The simulator advances the tip at the start of a step, and its flushes never wait for each other.

**Fix.** An import is dropped if its last block is stored with a finalization, or the next step finalizes it. The target's record shares the sync of the next step, or precedes an import as before.

**Result.** The slowest of sequential transfers in 60 s, with four real validators on a busy machine. Each cell has eight runs, and half of each earlier build's ran at the same time as the fixed build's.

| Build | One validator sends no votes, syncs of 700 ms: runs over 10 s | Slowest, s | One is down, syncs of 1 s: runs over 10 s | Slowest, s |
|---|---|---|---|---|
| Before [T covered the wait for votes](needed-slow-disk.md#faulty-validators-evaded-the-rule-on-omitted-votes) | 4 | 14.6 | 6 | 21.0 |
| With that rule | 7 | 17.9 | 6 | 21.1 |
| With this fix too | 0 | 5.1 | 1 | 10.2 |

The run of 10.2 s had a load average of 120 on 32 cores, which also lengthens the injected delay. With this fix, that rule lowers the slowest transfer: from 5.9 to 4.7 s and from 8.6 to 6.8 s, in six runs each.

In 24 later runs, none of 13 with a validator down exceeded 10 s. Two of 11 without its votes took 11.3 and 12.2 s: a term of the slow validator failed, and then one of 5 s in which it and a prompt validator expected different leaders.

**Not changed.** A step that adds a WAL file takes three more syncs. A slow validator that really lacks blocks still flushes for each import.

**Test.** `catch_up_does_not_delay_the_votes_of_a_needed_slow_disk`. It found a pause of 2 s for the target's sync, and one of 14 s for the imports.
