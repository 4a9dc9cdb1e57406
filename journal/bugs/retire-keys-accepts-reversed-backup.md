# `retire-keys` deleted the current keys after a reversed rotation

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** With the backup and the export of the reversed chain, it deleted the keys that the current set names.

**Cause.** It read no restart record, and compared the data directory only in later epochs.

**Fix.** It refuses a backup that the records of the keys or of the data directory reverse. The data directory must also have the exported keys.

**Test.** `retire_keys_refuses_the_backup_and_the_validators_of_a_reversed_rotation`.
