# A finalization of a reversed chain survived in a restored backup

**Found by** an independent test of the core, by a model.

**Symptom.** A backup of a running validator had a checkpoint finalization above its tip. After a restart with data loss, a validator that had restored it served that
finalization. Its backups failed the audit, and peers that downloaded it exited with code 76.

**Cause.** Checkpoint files are not listed in the commit, and were never compared with the stored header.

**Fix.** Opening a store removes the finalizations above its tip that no commit covers. A search serves a checkpoint finalization only if it matches the stored header, and
removes one that contradicts it. Backfill searches every interval after a start, which repairs directories of earlier releases.

**Test.** `finalization_of_a_reversed_chain_is_not_kept`.
