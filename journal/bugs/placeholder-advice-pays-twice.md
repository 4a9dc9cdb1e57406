# The advice for `NULL` pays a row again

**Found by** an independent test of payment files, by a model.

**Symptom.** Release 0.5.0 paid a row with the reference `NULL`, and its run is unfinished. Following the error's advice pays that row again.

**Cause.** The marker is refused before any lookup, and the error does not say to remove the paid rows.

**Open.** No fix was tried, and it has no test.
