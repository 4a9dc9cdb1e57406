# One bad object hid its window and stopped later work

- **Found by** an independent test of storage and a code review, each, by a model.
- **Symptom.** One damaged pruned block made the intact ones of its window `history_pruned`. One lost block stopped all later pruning, and one unreadable object all later uploads.
- **Cause.** A failed verification removed the window's catalog. Pruning stopped at the first unverified height, and the writer always repeated its failed step first.
- **Fix.** Verification reads only the blocks that are to be deleted. If a repair lacks a block, the ranges around it get their own objects and catalogs, which merge once it returns. Pruning skips an unverified segment, and a failed window waits for all other work. Peers get the blocks before known damage, or the height after it. A stalled backfill takes headers and blocks from the archive.
- **Rejected on paper.** Rewriting an object around a lost block: it could overwrite another validator's complete repair.
- **First attempt.** A failed read caused a repair at once. The reproduction of the audit's bug then failed: it saw unreadable payments, and a passing audit of the archive that had been repaired in between. Such a repair now waits for 12 flushes, which also leaves an operator's copy undisturbed. The first version also read each object twice on a new disk, which `new_disk_reads_each_archived_block_once` now excludes.
- **Tests.** `damaged_pruned_block_hides_no_other_block`, `unreadable_objects_stop_neither_later_uploads_nor_later_pruning`, `new_disk_regains_all_intact_blocks_from_the_archive_and_prunes_later_ones`, `serves_the_blocks_before_a_damaged_archived_one_and_names_the_next_height`, and the others in `archive/repair.rs`.
