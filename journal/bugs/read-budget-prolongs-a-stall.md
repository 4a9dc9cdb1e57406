# Repeated shards delayed the votes that end a stall

**Found by** `tools/check_peak_faults.sh`, and with default parameters by an independent test of the limits, by a model.

**Symptom.** With three or four validators and singly signed transfers, finality stayed stopped for 15 to 55 s after all had reconnected.
A longer outage caused a longer stall. After a change to `high-throughput` without a restart, one stall lasted over 95 s. The first guess, a lack of CPU time, was wrong.

**Cause.** Votes and shards share a connection, and the receiver read bytes without a grant at 1 MiB/s. With four validators, a shard is half a block.

- A stall repeated a vote with its shard every 1.9 s, which is up to 3.3 MB/s, so the queue grew with the outage.
- A new connection got every shard of the pipeline, and only then the nullify votes and the answer to the recovery query.
- Only the receiver's own votes caused grants, so one that was recovering or deferring a block read nothing quickly.
- The higher rate of `high-throughput` was computed once, at the start.

**Fix.**

- A stall repeats votes without shards. A new connection gets the nullify votes first, and half a second of the read rate in shards.
- A peer gets each omitted shard once by requesting its block, and a request has a grant. An overdue block is also requested from its voters.
- A block with f + 1 votes causes grants too. It is still one grant per view, so faulty peers gain nothing.
- The engine reports the grants and the rate with each step, from the current parameters.
- The lane treats f + 1 waiting peers as its own backlog. With three or six validators, it had required f + 2.

On idle cores, finality then resumed 0.3, 0.8 and 0.4 s after an outage of 30 s. After 18 restarts of all four validators under 9,000 singles/s, the longest gap was 1.8 s.

**Tests.** `retransmission` in the consensus tests, and `changed_read_rate_applies_to_an_open_connection`.
The simulator now has the read budget and the queue limit. Without the fix, both `finality_resumes_after_` tests of `faults_under_load` stall.

**Failed attempts.**

- Omitting shards, and leaving the rest to the existing repair. That asks only validators that have completed a block, and no block completes without the needed voter.
  The others waited for it with the largest timeout (L7), for over 4 s. `needed_voter_recovers_the_largest_blocks_after_it_reconnects` found this.
- Answering a request with the omitted shard in preference to the whole block. It cost a retry where one response had sufficed.
- Sending a new subscriber the finalize votes first, or not at all. Either took `voters_that_are_slower_than_the_block_interval_replace_no_honest_leader` below its 20,000 transfers/s.
  That is probably noise: release 0.5.0 reached 17,494 to 21,643 on six seeds, and the first variant 17,928 to 22,807. A subscriber's retransmission was therefore left as it was.

**Cost.** A needed voter that has lost large shards asks for them only after 5T/4. In the simulator, with blocks of 2.5 MB and the default rate, that caused two gaps of 1.0 s.
The only holder of a block of 12 MiB serves two peers within 3 s.

The main path is unchanged. These are three alternating runs of `peak_singles` with 13 validators, 200,000 accounts and 15 s at 25,000 transfers/s, on 32 idle cores, loopback and `tmpfs`.
They include the [relay's change](relay-stays-on-its-slow-path.md).

| Build | p50 (ms) | p99 (ms) | CPU time of the run (s) |
|---|---|---|---|
| 0.5.0 | 67.5; 60.6; 60.7 | 108.3; 92.4; 93.1 | 430; 410; 406 |
| With both changes | 61.1; 61.7; 60.9 | 93.2; 93.3; 92.9 | 413; 405; 412 |

**Open.** [Late shards](late-shards-have-no-grant.md) still have no grant. The lane's message rate and buffer size still follow the number of peers at the start. Bare votes are repeated whatever the queue holds, at about 1 KB each.
