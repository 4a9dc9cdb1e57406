# `hold` and `transfer` outlasted `--timeout-s`

**Finder.** An independent test of leads from a review, by a model.

**Symptom.** `hold wait --timeout-s 3` ran until the hold ended.

**Cause.** Each step had its own timeout, and that of a hold restarted with each page.

**Fix.** `hold` and single payments have one deadline, 2 s after the timeout, so that a step can still report its cause. The exit code is 4 if a result is open, and 5 if only the proof is missing.
Payment files and the other commands keep a timeout per step.

Test: `the_timeout_ends_a_command_whose_hold_is_open`.
