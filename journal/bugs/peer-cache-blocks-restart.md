# The cache of peers blocks a restart from old backups

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** All backups predate a change of more than f members. The restart cannot complete until `keys/peers.json` is deleted.

**Cause.** That file has the reversed set, so the restored members count as retired peers.

**Open.** No fix was tried, and it has no test.
