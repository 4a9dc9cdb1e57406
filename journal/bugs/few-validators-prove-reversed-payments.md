# A client of few validators accepted reversed payments without a time bound

**Finder.** A review of the documented limits, by a model.

**Symptom.** A client with fewer than 2f + 1 validators took proofs from a server that had missed a restart. Such a server could also report a paid reference as unpaid.

**Cause.** The client continued with its known records if too few validators answered.

**Fix.** It takes no proof from a chain without a recent block, unless f + 1 validators state the records. [The design](../one-incarnation-per-client.md#clients-with-fewer-than-f--1-validators) has the cases that remain.

**Cost.** With fewer than f + 1 validators, proofs are unavailable during a stall, unless the client is pinned or has `confirmation_count = 1`.

Test: `one_validator_proves_nothing_with_a_chain_that_has_stopped_unless_it_is_trusted`.

**Expected failure.** `one_validator_proves_nothing_with_old_blocks_whose_height_advances`.