# An unsigned record made the audit pass a reversed chain

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** `audit --restarts` passed a reversed copy that stored the genuine record and an unsigned one for block 1.

**Cause.** The stored extension replaced the given records, and only its last record became a pin.

**Fix.** The audit verifies the signatures of both histories, and checks the restart block of each. An outdated `--restarts` file whose restart block was itself reversed now fails.

**Test.** `audit_and_backup_refuse_a_damaged_or_unsigned_record`.
