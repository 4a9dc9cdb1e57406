# A damaged certificate of a pruned window was never repaired

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** One damaged `.finalization` or `.transition` object of a pruned window failed every full audit of the archive.

**Cause.** At its start, a writer compared only the unpruned windows with the archive, although it keeps the certificates that end epochs.

**Fix.** It also compares each pruned window in which an epoch ends. That costs a listing and a read of that window's metadata and certificates at each start.

**Not repaired.** No validator keeps the checkpoint certificates of a pruned window. The next certificate covers the same blocks, so the operator deletes the damaged one.

**Test.** `restarted_writer_repairs_the_certificates_of_an_epoch_in_a_pruned_window`.
