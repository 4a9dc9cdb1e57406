# The repetition of an open or settled payment exits with 1 during an outage

**Finder.** An independent test of timeouts and lost archives, by a model.

**Symptom.** A hold exited with 4, and was accepted. With the validators paused, its repetition exited with 1 and "no batch was sent".
A repeated `hold accept` and a settled plain reference exited with 1 too. Release 0.5.0 does the same.

**Cause.** `report_error` maps `NotSent` and read errors to 1. They describe only the current command, whose first reads fail before it knows of an earlier attempt.

**Status.** Open; the exit code is unchanged. The help and the manual now say that exit code 1 leaves an earlier attempt open.

Expected failure: `repeating_a_settled_hold_during_an_outage_reports_no_failure`.
