# Pruning one segment discarded all backfilled history

- **Found by** an independent test of storage, by a model.
- **Symptom.** After a replaced disk, the first pruning by size left 8 of 9 segments, but none of their 180 payments readable. With an archive, no backfilled segment could be pruned before the whole gap was local.
- **Cause.** Backfilled and new blocks shared segments, and pruning marked every height below a segment's highest one.
- **Fix.** Backfilled blocks have their own open segment. Segments are removed in the order of their heights, and only their own blocks become pruned. After a start, a search of the segments restores what release 0.3.0 marked wrongly.
- **Rejected on paper.** Only marking the exact heights: recent blocks would go first and leave a gap near the tip. Copying them to the open segment: the disorder, and so the copying, would never end.
- **Costs.** A flush of backfilled blocks also syncs the location index. With a policy, each flush lists `segments/`.
- **Tests.** `prunes_backfilled_blocks_before_the_later_ones_that_were_stored_first`, `prunes_backfilled_blocks_before_the_gap_is_closed`.
