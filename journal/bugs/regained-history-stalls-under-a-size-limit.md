# Under a size limit, the download of pruned history stalled and looked complete

**Found by** an independent test of the [fix of backups](backup-of-unfinished-download.md), by a model.

**Symptom.** After `max_payload_bytes` was raised, the download stopped after 3 s and continued at 30 s. Meanwhile, five backups exited with 0 although they lacked up to 2,900 blocks.

**Cause.** Under a size limit, a node requests the newest 2,048 missing blocks, and then lower ones. A peer's position only moved up, so supplying one range counted as an answer for all lower ones.

**Fix.** All peers start over when the requested heights move down.

**Test.** `pruned_payload_is_gone_for_good_only_after_the_peers_have_refused_it`.
