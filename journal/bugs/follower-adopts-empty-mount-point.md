# A follower with a new disk took an empty mount point for its archive

**Found by** independent tests of the storage and of earlier leads, by a model.

**Symptom.** A follower started with an empty disk before its archive was mounted. It uploaded to the mount point, and pruned against it.
Once the archive was mounted, half of the acknowledged batches were `history_unavailable`. Without pruning, it answered `history_pruned` for blocks that the archive had.

**Cause.** A node learned that its disk was replaced only from its lost WAL, and a follower has none.

**Fix.** The upload thread, which both roles share, creates `archive-used` in the key directory once it has identified an archive. With that file, a data directory without an identity requires an existing archive.
This also covers a restored backup, which omits the identity.

The first idea was to treat every empty follower as replaced. A new follower with its own, new archive would then have pruned nothing until its operator created `identity/accepted`.

**Remains.** A follower that loses its key directory too looks like a new one. Its archive must be mounted before the first start, like any new archive.

**Test.** `follower_with_a_replaced_disk_takes_no_empty_mount_point_for_its_archive`.

**Expected failure.** `follower_whose_disk_was_replaced_under_release_0_5_0_takes_no_empty_mount_point`.