# The backup of a validator that was behind looked current

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A partitioned validator's backup lacked acknowledged batches. It printed no warning, and its audit passed.

**Cause.** Completeness was relative to the validator's own tip.

**Fix.** `backup` warns if its last block is more than 15 s and one block interval older than its start.

**Not fixed.** The exit code stays 0. The command cannot tell a lagging validator from a stopped one or a stalled network, and the procedures for those need the backup.

**Test.** `backup_warns_if_its_last_block_is_old`.
