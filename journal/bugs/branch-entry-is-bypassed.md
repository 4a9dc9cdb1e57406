# A clearing ID bypasses a branch's mapping

**Found by** an independent test of payment files, by a model.

**Symptom.** A message's agent has a BIC, a branch and a clearing ID, and the mapping has the first two. The bank's account is paid instead of the customer's.

**Cause.** The branch is joined only with the agent's first ID.

**Fix.** The branch is joined with each of the agent's IDs.

**Test.** `clearing_id_does_not_bypass_the_entry_of_a_branch`.
