# An idle network's headers were never pruned

- **Found by** a review of the archive, by a model.
- **Symptom.** With an archive and a prune policy, the disk grew by 99 MB a day after the last payment.
- **Cause.** Pruning followed the segments, and an empty block has no record.
- **Fix.** Archived windows of empty blocks after the pruned heights become pruned too.
- **First attempt.** It did not read those blocks back, which an independent review found. Pruning a window now verifies its empty blocks, at the cost of reading their objects again.
- **Tests.** `repairs_archived_empty_blocks_before_pruning_their_headers`, `prunes_the_headers_after_the_last_payload`.
