# A copy was paid again beside an unreadable journal

**Found by** an independent test of payments, by a model.

**Symptom.** A second user, or damage to the first journal, made a copy without references a new instruction.

**Cause.** The duplicate check skipped what it could not read, and no checksum covered the network ID in the header.

**Fix.** A damaged journal refuses every new file, and another user's those rows whose references the chain alone cannot
check. A manifest repeats the owner under a checksum. Users who share a directory must therefore be able to read each
other's journals for such files.

**Tests.** `refuses_a_copy_beside_a_journal_with_any_damage`. The case of two users was checked only with the script that
found it, which needs two user IDs.
