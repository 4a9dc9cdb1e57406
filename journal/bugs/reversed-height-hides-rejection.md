# After a restart with data loss, a resumed payment ignored its own rejection

**Found by** an independent test of the clients, by a model.

**Symptom.** A payment was rejected, its process was killed or its queue restored, and the next outbox paid it.

**Cause.** A queue row stored the record's height, which was that of the reversed chain. Rejections at or below it counted as older than the call.

**Fix.** A row also stores the time of the latest block that its client had verified. A rejection in a block with a later time is not older, whatever its height.
The record's height is used only if the client knows none.

**Test.** `a_restored_payment_keeps_a_rejection_below_the_height_of_a_reversed_record`
