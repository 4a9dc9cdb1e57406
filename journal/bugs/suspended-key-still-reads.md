# A suspended key still reads

**Found by** a review of the documented limits, by a model.

**Symptom.** The thief of a participant's key opens sessions and reads its data after the suspension.

**Cause.** A session checks only that the key is current.

**Open.** A node [cannot tell](../remaining-leaks.md) the stolen key from its replacement during a suspension.

**Expected failure.** `session_ends_with_the_suspension_of_its_participant`.