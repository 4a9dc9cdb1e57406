# One flipped bit in a backup discarded every block since a restart

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** The audit called the backup undamaged. Each validator that restored it truncated it to the restart height.

**Cause.** A damaged `blocks/restart-history` read as "no restart". With the restart block pruned, nothing showed that the chain continued that restart.

**Fix.** Damage fails every open, and is a finding of the audit. A start repairs the file from the keys. Without the header, a tip at or above the record's view shows that the chain continues the restart, which also covers a deleted file. If the keys lack the records too, the validator exits with code 65.

**Test.** `lost_or_damaged_file_costs_no_block_although_the_restart_block_is_absent`, `audit_and_backup_refuse_a_damaged_or_unsigned_record`.
