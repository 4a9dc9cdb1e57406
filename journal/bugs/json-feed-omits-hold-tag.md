# JSON output omits the tag of a hold's cursor

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** After any restart, `hold accept` refuses the cursors of `feed --json` and `find --json`. Use `hold list --json`.

**Cause.** Those commands print the bare position, which is read as one of the first incarnation.

**Open.** No fix was tried, and it has no test.
