# Repeating a reversed addition stopped finality

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** The candidate returned with its disk, passed the check of `governance submit`, and lost its WAL when it was admitted.

**Cause.** Its identity did not show that it had a reversed chain.

**Fix.** The identity states `was_admitted`. No ID is used twice in one chain, so a candidate with that flag has a reversed one, and does not count as a voter. Comparing incarnations was rejected: every new candidate starts in the first one.

**Test.** `candidate_must_match_in_every_field_of_its_identity`.
