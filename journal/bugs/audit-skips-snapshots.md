# The audit passed a backup with a false snapshot

**Found by** a review of the documented limits, by a model.

**Symptom.** A backup with the snapshot of another history passed its audit. A restored validator starts from the latest snapshot.

**Cause.** The audit read a snapshot only to resume after a gap.

**Fix.** The replay compares each snapshot that it passes with the certified state root or, before one exists, with its own. A snapshot at any other block is a finding. One that fails its checksums is not, because
validators ignore it, and a backup can contain one that was being deleted.

**Test.** `reports_a_snapshot_of_another_history_that_the_replay_does_not_need`.

**A wrong first version** called a snapshot `corrupt` that matched the replay, if the certified root did not. One with either root is now intact
(`reports_a_certified_state_root_that_the_replay_contradicts`).
