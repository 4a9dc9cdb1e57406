# After an import, a slow archive kept a host from paying

**Found by** an independent test of the outbox, by a model. It was a regression of [proving every imported block](record-reports-reversed-payments.md).

**Symptom.** With imports in 128 archived windows and 200 ms per object, every new payment timed out.

**Cause.** One proof had up to 256 blocks, and the validator read one object per window for it.

**Fix.** A proof has the blocks of at most 8 windows. The first payment after an import still waits for all proofs.

**Test.** `a_chunk_spans_few_windows_of_the_archive`.
