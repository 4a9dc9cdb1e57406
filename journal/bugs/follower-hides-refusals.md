# A follower accepts batches that its source refuses

**Found by** an independent test of followers, by a model.

**Symptom.** Its only source was below `storage.min_free_bytes`. The follower stayed ready, and its batches expired.

**Cause.** A source drops such batches without an answer, and its position states only that it serves reads.

**Open.** No fix was tried. The position could state whether the source accepts batches.

**Expected failure.** `follower_is_not_ready_while_its_only_source_refuses_batches`.