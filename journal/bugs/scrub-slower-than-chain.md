# Under load, the scrub never completed a pass

**Found by** an independent test of the storage, by a model.

**Symptom.** At 10,000 transfers per second, a flipped bit in an old block was still there after 241 s, with only 57 MB of history. Once the peers prune such a block, it is lost.

**Cause.** The scrub read a fixed 4.5 GB a day, while that load writes 36.7 GB. It starts again only at the tip, which it never reached.

**Fix.** Each flush is followed by a scrub of twice its bytes, at most 16 MiB. The scrub then gains on the tip as fast as the tip grows, so a pass lasts about as long as the retention.
The minimum per 5 s is now also a share of the history, which completes a pass over an idle one in 30 days.

Ending each pass at the tip of its start was the suggested fix. It needs a stored height, and at a fixed rate the passes still grow without bound.

**Cost.** By calculation, 25,000 singly signed transfers per second add 35 MB/s of reads and checksums on the `archive` thread.

**Test.** `scrub_returns_to_old_blocks_while_the_history_grows_faster_than_its_minimum_rate`.
