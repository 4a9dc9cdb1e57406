# The audit reported a block of a later protocol version as `invalid`

**Found by** an independent test of protocol version 4, by a model.

**Symptom.** Release 0.3.0 audited the intact archive of a version 4 network, and reported that a quorum had certified an invalid block.

**Cause.** Every failure of a replay counted as `invalid`, including an unsupported version. Unlike a data directory, an archive has no version that stops an earlier release.

**Fix.** The audit ends with an error at the first block that it cannot execute for that reason. Release 0.3.0 still gives the false alarm.

**Test.** `refuses_an_unsupported_protocol_version_without_accusing_its_quorum`.
