# A second restart from a newer backup lost that backup's archived blocks

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a restart with data loss from an old backup, the operators repeated it from a newer one. The windows that the first restart's chain had completed were
`history_unavailable` for good, and the archive failed its audit.

**Cause.** That chain had replaced their objects, and the repair did not read `replaced/`.

**Fix.** A repair searches those copies too. It authenticates them by the catalog's digests, and a validator of a reversed chain still writes nothing.

**Limit.** For a pruned window, the repair starts a minute after the first failed read.

**Test.** `second_restart_regains_the_archived_blocks_that_the_first_has_replaced`.
