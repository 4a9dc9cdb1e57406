# An overload of 10% ended honest terms for censorship

**Found by** an independent test at scale, by a model.

**Symptom.** Seven validators with default parameters got 15,500 singles per second from 40 participants. Two or three terms failed in 20 s, all by the latency rule.

**Cause.** A validator judges a block by each participant's 64 oldest batches. That sample included the block's own batches.
A block that took all 64 thus seemed to leave none waiting, which reset the participant's queueing time. The next block's batches then exceeded their latency budgets.

**Fix.** The sample has the 64 oldest batches that the block does not include. In three runs on idle cores, no term failed, and 14,584 to 14,704 transfers/s became final.

**Test.** `leader_that_fills_its_blocks_with_a_backlog_of_single_transfers_gets_no_verdict`.

**Rejected.** Giving no latency budget to a participant with more batches than the sample. A leader could cause that backlog itself.

**Cost.** One more lookup per batch of a block, on the batch thread.

**Open.** A verdict of the latency rule still lasts for the whole term, so rare false ones accumulate. Twice the capacity on narrow links was not measured again.
