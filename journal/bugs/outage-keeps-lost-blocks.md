# Intact blocks counted as lost long after an outage of reads

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After 80 s of failed reads, `saltmarsh_archive_lost_blocks` stayed positive, long enough for a critical alert.

**Cause.** A repair that failed was forgotten, and the next inspection could be an hour later.

**Fix.** A failed repair is repeated after 12 flushes.

**Test.** `lost_block_count_returns_to_zero_after_an_outage_of_reads`.
