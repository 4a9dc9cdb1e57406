# The cache of peers blocks a restart from old backups

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** All backups predate a change of more than f members. The restart cannot complete until `keys/peers.json` is deleted.

**Cause.** That file has the reversed set, so the restored members count as retired peers.

**Fix.** A validator whose history ends before the cached epoch tells retired peers its tip. Removed members then count as connected, and download the blocks that they could always request.

**Test.** `restored_members_copy_the_history_although_their_cached_set_has_removed_them`.

**Open, by the code.** A key that the cached set has replaced does not speak for its member, so rotations of more than f members still block step 1. That step now renames the file, and a failed `plan` says so. This has no test.
A validator cannot do that by itself: it sees the same after a replaced disk, while the later epoch still runs, and would then trust retired keys.
