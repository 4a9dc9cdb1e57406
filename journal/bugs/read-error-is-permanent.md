# A temporary read error hid blocks permanently

- **Found by** an independent test of storage, by a model.
- **Symptom.** After one second of `EIO`, intact blocks were missing or pruned for good. On a shared disk, no validator became ready again. A zeroed index page did the same to backfilled blocks.
- **Cause.** A failed read was recorded in the commit, and recorded data was never read again. The same held for headers, validator sets, epoch finalizations and the slots of pruned windows. An unreadable snapshot was deleted, although a network that prunes cannot start without one.
- **Fix.** Each flush reads up to 1,024 such heights again. The segments are searched after a start and after a lost location, 16 per flush. A record counts only if it has the stored header. If just its prefix or fingerprints are damaged, it is written again. An unreadable snapshot is only suspended.
- **At a start.** The first fix still rewrote a WAL or a commit file with one unreadable page, which lost its records. A start now fails while any page of them is unreadable.
  The cost: a permanently bad sector there needs an operator, who deletes the named file. A timeout after which the page counts as damaged was rejected, because an outage of a
  shared disk can outlast it and would then cost more than f WALs.
- **Tests.** `start_while_one_page_is_unreadable_loses_no_record`, `start_while_one_commit_file_is_unreadable_does_not_lower_the_tip`, `temporary_read_errors_hide_nothing`, `finds_backfilled_blocks_whose_locations_are_damaged`, `keeps_an_intact_block_whose_prefix_or_fingerprints_are_damaged`, `regains_a_pruned_window_whose_slot_was_unreadable`, `temporary_read_error_does_not_delete_the_snapshots_of_a_pruned_store`, `start_while_the_whole_disk_is_unreadable_does_not_lower_the_tip`.
