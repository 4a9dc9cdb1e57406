# A session survived a rotation to another key and back

**Found by** an independent test of earlier leads, by a model.

**Symptom.** After two rotations within about 350 ms, the old session still read.

**Cause.** A node compared only the current key, and polled for changes.

**Fix.** The task that acknowledges a block first ends the earlier sessions of each key that the block replaces. If that task is so far behind that a block has left the memory, only the comparison applies.

**Rejected.** Ending all sessions after a missed block. That happens under overload, when thousands of new signatures would make it worse.

**Tests.** `session_ends_with_a_rotation_to_another_key_and_back` failed before.
