# A lagging peer failed every backup

**Found by** an independent test of the [fix of backups](backup-of-unfinished-download.md), by a model. That fix caused it.

**Symptom.** A validator retained blocks that all peers had pruned, and one peer's catch-up was paused below them. Every backup failed with "still backfilling".

**Cause.** The node waited for an answer from every connected peer, but never asks one whose height is too low.

**Fix.** Such a peer counts as having answered.

**Test.** `peer_that_is_too_far_behind_to_be_asked_leaves_no_pruned_payload_expected`.
