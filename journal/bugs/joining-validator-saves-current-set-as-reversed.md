# A joining validator saves the current set as reversed

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** A validator that joins after a restart writes the current set to `keys/reversed-peers.json`. Those members stay its peers after their removal, and one reported "12 blocks behind" instead of "not a member". Release 0.5.0 has no such file.

**Cause.** `replace_peer_cache` treats every cached set after the signers' epoch as reversed, even one from `transition_chain_file`.

**Open.** No fix was tried, and it has no test.
