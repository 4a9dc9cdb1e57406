# The cache of peers blocks a restart from old backups

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** All backups predate a change of more than f members. The restart cannot complete until `keys/peers.json` is deleted.

**Cause.** That file has the reversed set, so the restored members count as retired peers.

**Open.** Step 1 of the manual now renames the file, and a failed `plan` says so. It has no test.
A validator cannot do that by itself: it sees the same after a replaced disk, while the later epoch still runs, and would then trust retired keys.
