# Pruning after a stale verification

- **Found by** an independent test of storage, by a model.
- **Symptom.** All validators pruned an intact block 21 s after a bit of its archived copy had flipped.
- **Cause.** A verification covered a whole window and never expired, so most segments began on their predecessor's result. A checkpoint finalization that was unreadable during the verification could also be deleted.
- **Fix.** The writer verifies the heights of one selected segment in one step, and the next pruning consumes or discards that result. Only finalizations that were read back are deleted. A segment with an unverifiable block stays.
- **Costs.** A window's metadata, and an object at a segment boundary, are read once per segment. One flush interval remains between the verification and the deletion.
- **No further fix.** No store offers a transaction over its object and a local file, so some interval always remains. Damage within it has the same effect as damage
  just after the deletion, which no verification prevents. Only a second archive does.
- **Tests.** `verifies_a_window_again_for_each_of_its_segments`, `keeps_a_segment_with_an_unreadable_block_that_the_archive_lacks`.
