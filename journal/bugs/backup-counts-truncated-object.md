# A backup counted a truncated object as archived

**Found by** an independent test of the operator's tools, by a model, by reading the code.

**Symptom.** With a truncated or empty `.blocks` object in the archive, `backup` reported its pruned blocks as held, without a warning.

**Cause.** It compared only the size of the metadata object with the listing.

**Fix.** It reads each window's metadata, which has the sizes of the other objects, and compares those too.

**Cost.** One more request per pruned window and backup, of [about 360 bytes per block and 4 per batch](../../docs/operators/archive.md). Its duration was not measured. Damage that keeps the size still needs an audit.

**Test.** `backup_does_not_count_a_truncated_object_of_blocks`.
