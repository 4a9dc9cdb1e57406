# A reversed epoch change survived a restart with data loss

**Found by** an independent test of the core, by a model.

**Symptom.** The only survivor was catching up, and had an epoch's transition without its blocks. After the restart, it and everyone who had restored its backup kept that
transition. A reversed removal stalled the network; after a reversed parameter change, the next transition chain did not verify.

**Cause.** Catch-up stores transitions above the tip, and nothing ever replaced a stored one.

**Fix.** A verified finalization of the same epoch that passes such a transition discards it and all later ones, in `finish`, consensus and catch-up alike. The transport then
forgets their sets. A report includes the transition's certificate, so the restart view is above it, and `sign` requires `--accept-data-loss`. A backup omits transitions above its tip.

**Limit.** A directory in which an earlier release has already ended that epoch again is not repaired; treat its disk as replaced.

**Test.** `restart_with_data_loss_discards_a_transition_whose_blocks_nobody_has`.
