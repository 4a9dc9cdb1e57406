# A replaced disk adopted a restart record that its signers file disproved

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** With one flipped bit in `keys/restarts.bin`, a validator with an empty disk stored and served the record. Its next start failed.

**Cause.** A failed verification under a trusted set of the signers' epoch counted as unknown signers, which an empty disk accepts.

**Fix.** That failure stands unless a stored set of the epoch verifies the records. The validator exits with code 78.

**Test.** `directory_below_the_signers_epoch_refuses_records_that_the_given_signers_disprove`.
