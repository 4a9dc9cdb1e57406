# Nothing enforces the record of a restart by an earlier release

**Found by** a review of the documented limits, by a model.

**Symptom.** Until operators sign that record, clients and audits cannot recognize the reversed chain, and its windows stay in the archive.

**Cause.** Release 0.4.0 and earlier [made no record](../restart-record.md#restarts-without-a-record), and signing one is a manual step.

**Open.** No fix was tried. A validator that finds a restart block without a record could raise an alert.

**Expected failure.** `survivor_rejoins_after_a_restart_without_a_record`.