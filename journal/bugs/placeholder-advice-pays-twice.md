# The advice for `NULL` pays a row again

**Found by** an independent test of payment files, by a model.

**Symptom.** Release 0.5.0 paid a row with the reference `NULL`, and its run is unfinished. Following the error's advice pays that row again.

**Cause.** The marker is refused before any lookup, and the error does not say to remove the paid rows.

**Fix.** A marker, misread UTF-8 or a rounded part in a reference refuses only an unregistered run, so a registered one resumes. The error says to remove paid rows.

**Test.** `resumes_a_registered_run_with_a_placeholder_but_starts_none`.
