# A restarted validator no longer answered with its previous transport key

**Found by** an independent test of the core, by a model.

**Symptom.** One validator was down while two rotated their keys. Those two restarted, and the fourth stayed down. The first needed a `transition_chain_file`, which nobody
exports without a quorum.

**Cause.** A running validator answers a dial with its key of the previous epoch, but a start loaded only the current one.

**Fix.** A start loads both. For older keys, the documents name the offline source of the chain. Serving `/v1/transitions` during recovery was not done, because a transition shows a
height (P4).

**Test.** `restarted_validator_answers_with_its_previous_key`.
