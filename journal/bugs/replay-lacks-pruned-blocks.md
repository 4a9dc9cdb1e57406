# A node could not replay blocks that it had pruned before a reversal

**Found by** independent tests of followers and of backups, by a model.

**Symptom.** A pruning follower stayed down until the next checkpoint. After the restore of a pruned backup with a reversed tip, no validator could write a report.

**Cause.** The restart removed the snapshots above it. The replay from an older state requested no pruned block, and read none from the archive.

**Fix.** Pruned blocks that the replay needs are requested like missing ones, and read from the own archive. Without a local snapshot, that replay starts at genesis.

**Test.** `pruned_blocks_that_the_ledger_needs_are_downloaded_again`, `validator_without_snapshots_replays_its_archive`.
