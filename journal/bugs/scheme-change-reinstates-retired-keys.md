# A pending scheme change reinstated stolen keys

**Found by** an independent test of the consensus core, by a model.

**Symptom.** A validator signed its descriptor for a scheme change, and then rotated its keys after a theft. The scheme change made the stolen keys current again.

**Cause.** A replacement is bound to the membership revision, which an update does not change. That is intended: the holder of a stolen administration key must not be able to invalidate it.

**Fix.** Since protocol version 4, a replacement that keeps the administration key must name its entry's `changed_height`, so any update revokes it.
One with a new administration key is the remedy for a theft of the old one, and stays unbound. The first fix was a check in `submit`, which stops
mistakes but not a thief with the approvals and another client. It remains for unbound descriptors.

**Rejected.** A list of retired keys in the ledger grows with every update, and misses a stolen key that only the pending descriptor names.

**Cost.** A member can invalidate a proposal that replaces it, by an update; the others then remove it or give it a new administration key.
Release 0.3.0 cannot sign such a descriptor.

**Tests.** `pending_replacement_does_not_reinstate_retired_keys` and the two tests after it, and `refuses_a_descriptor_that_reinstates_a_retired_key`.
