# Backfill filled the disk of an archiving validator

**Found by** an independent test of the storage, by a model.

**Symptom.** After an outage or a disk replacement, a validator with an archive and `max_payload_bytes = 0` exited with code 73, and again after each start.

**Cause.** With an archive, backfill ignores the prune policy, and it can be faster than the upload or the reading of the archive. Nothing limited the
difference. Backfilled blocks also shared segments with new ones, so none could be pruned before the whole gap was local.

**Fix.** Backfill downloads no payloads while free space is below twice `storage.min_free_bytes`, except those that the ledger needs. Backfilled blocks
have their own segments, which are pruned by their own heights.

The pause alone did not suffice on a disk of 140 MB: the account index of one window took the remaining 40 MB. Its build now also stops below `min_free_bytes`.

A pause above `max_payload_bytes` was rejected: the blocks since the older snapshot can exceed that limit permanently.

**Cost.** A stopped index build starts again. With that disk and an archive of 590 to 730 MB at 4 MiB/s, most runs regained the history in 196 to 234 s.
Two on a busy machine exceeded 300 s. A third slow one was traced, and kept advancing.

**Tests.** `backfill_pauses_while_disk_space_is_low`, `low_disk_space_stops_a_running_index_build`.
