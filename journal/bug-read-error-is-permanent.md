# A temporary read error hid blocks permanently

- **Found by** an independent test of storage, by a model.
- **Symptom.** After one second of `EIO`, intact blocks were missing or pruned for good. On a shared disk, no validator became ready again. A zeroed index page did the same to backfilled blocks.
- **Cause.** A failed read was recorded in the commit, and recorded data was never read again. The same held for headers, validator sets, epoch finalizations and the slots of pruned windows. An unreadable snapshot was deleted, although a network that prunes cannot start without one.
- **Fix.** Each flush reads up to 1,024 such heights again. The segments are searched after a start and after a lost location, 16 per flush. A record counts only if it has the stored header. If just its prefix or fingerprints are damaged, it is written again. An unreadable snapshot is only suspended, and a start fails if neither commit file is readable.
- **Remaining.** One commit file, or a part of the WAL, that is unreadable during a start still counts as damaged.
- **Tests.** `temporary_read_errors_hide_nothing`, `finds_backfilled_blocks_whose_locations_are_damaged`, `keeps_an_intact_block_whose_prefix_or_fingerprints_are_damaged`, `regains_a_pruned_window_whose_slot_was_unreadable`, `temporary_read_error_does_not_delete_the_snapshots_of_a_pruned_store`, `start_while_the_whole_disk_is_unreadable_does_not_lower_the_tip`.
