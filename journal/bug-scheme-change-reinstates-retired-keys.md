# A pending scheme change reinstated stolen keys

**Found by** an independent test of the consensus core, by a model.

**Symptom.** A validator signed its descriptor for a scheme change, and then rotated its keys after a theft. The scheme change made the stolen keys current again.

**Cause.** A replacement is bound to the membership revision, which an update does not change. That is intended: the holder of a stolen administration key must not be able to invalidate it.

**Fix.** `submit` refuses a change that gives a member a key that it has replaced. That stops mistakes, but not a thief who has the approvals and another client, because a new validity
rule would need a protocol version. So the incident procedure now revokes a pending descriptor by a membership change, and `request update --new-keys` warns if the key directory suggests one.

**Test.** `refuses_a_descriptor_that_reinstates_a_retired_key`.
