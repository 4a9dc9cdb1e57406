# A client confirmed the owner of a reversed account

**Finder.** A review of the design, by a model.

**Symptom.** A restart reversed the opening of an account, and its number went to another bank. A running client still confirmed the first bank, and the payment reached the second.

**Cause.** The cache of owners was not among those that a restart record purged.

**Fix.** [The client fails as a whole](../one-incarnation-per-client.md), and the purges are deleted. An idle client asks one validator before it answers from that cache.

The finder's script read a feed with the old client before it paid. That read now fails too, so the script was rerun without it.

Tests: `every_call_fails_after_a_restart_has_reversed_a_block_that_the_client_has_seen`, `idle_client_returns_no_cached_owner_of_a_reversed_block`.
