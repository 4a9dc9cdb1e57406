# The backup of a validator that was behind looked current

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A partitioned validator's backup lacked acknowledged batches. It exited with 0, and its audit passed, so a job that rotates by exit code replaced good backups.

**Cause.** Completeness was relative to the validator's own tip.

**Fix.** While a process holds the lock of the data directory, `backup` waits for a stored tip above block 0 that is at most two flush intervals and one block interval older than the command's start. A tip whose time is ahead must also advance. After a timeout, derived from the current parameters, it writes the backup and exits with 1. A start of the validator waits for the check of the lock.

**Failed attempt.** A warning alone left the exit code at 0. It remains for a stopped validator, whose backup the recovery procedures need.

**Cost.** The backup of a running validator also exits with 1 while the whole network is stalled, or if the local clock is far ahead. A validator that catches up while block time is ahead is not noticed.

**Tests.** `backup_of_a_running_validator_without_current_blocks_is_kept_but_fails`, `backup_warns_if_its_last_block_is_old`, `lock_check_does_not_fail_a_concurrent_open`.
