# A restored backup wrote an unsigned record into the keys

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** The backup passed its audit. The validator then connected to nobody, also after another disk replacement.

**Cause.** A start copied the records of the data directory to the keys without verifying them.

**Fix.** Stored records count only if a known set signed them, or if the keys have them. Any others are damage.

**Test.** `directory_below_the_signers_epoch_takes_the_records_unless_it_would_lose_its_wal`, `audit_and_backup_refuse_a_damaged_or_unsigned_record`.
