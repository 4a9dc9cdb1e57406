# JSON output omitted the tag of a hold's cursor

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** After any restart, `hold accept` refused the cursors of `feed --json` and `find --json`.

**Cause.** Those commands printed the bare position, which is read as one of the first incarnation.

**Fix.** They share `build_entry_report` with `hold list`. It tags a hold's `cursor` and a resolution's `hold_cursor`, as the Python SDK does.

Tests: `hold_commands_refuse_a_cursor_of_a_reversed_chain`.
