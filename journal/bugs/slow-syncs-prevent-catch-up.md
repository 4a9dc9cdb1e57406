# A validator with slow syncs cannot catch up

**Found by** an independent test at the limits, by a model.

**Symptom.** With syncs of 80 ms it kept up with 15 MB/s. After 5 s of downtime, it rejoined only once the load had ended.

**Cause.** From reading: each import of about 8 MiB waits for its own flush, whereas consensus overlaps its syncs.

**Open.** No fix was tried. Imports could be flushed in the background.

**Expected failure.** `validator_regains_5_s_although_the_syncs_of_a_flush_take_500_ms`.