# An overload of 10% ended honest terms for censorship

**Found by** an independent test at scale, by a model.

**Symptom.** Seven validators with default parameters got 15,500 singles per second from 40 participants. Two or three terms failed in 20 s, all by the latency rule.

**Cause.** A validator judges a block by each participant's 64 oldest batches. That sample included the block's own batches.
A block that took all 64 thus seemed to leave none waiting, which reset the participant's queueing time. The next block's batches then exceeded their latency budgets.

**Fix.** The sample has the 64 oldest batches that the block does not include. In three runs on idle cores, no term failed, and 14,584 to 14,704 transfers/s became final.

**Test.** `leader_that_fills_its_blocks_with_a_backlog_of_single_transfers_gets_no_verdict`.

**Rejected.** Giving no latency budget to a participant with more batches than the sample. A leader could cause that backlog itself.

**Cost.** One more lookup per batch of a block, on the batch thread.
In three alternating runs of `peak_singles` with 13 validators and 10 s of load on idle cores, the p99 was 121.0, 101.6 and 101.6 ms with 0.5.0, and 100.5, 102.8 and 101.8 ms with this change and those before it.

**Open.** A verdict of the latency rule still lasts for the whole term, so rare false ones accumulate. Twice the capacity on narrow links was not measured again.
