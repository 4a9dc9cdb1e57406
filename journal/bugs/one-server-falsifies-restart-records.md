# One server's false restart record blocked a client, or ended its feed

**Finder.** An independent test of the clients, by a model.

**Symptom.** A validator stated an unsigned record, and withheld the transition to its signers. Outboxes, statements and new feeds timed out.
A follower with such a record made a consumer discard a true payment.

**Cause.** The answers were verified in turn, and one could take the whole read timeout. A client without validators used one server's records unverified.

**Fix.** Different histories are verified at once. One that fewer than f + 1 validators state gets 2 s, and the senders of any other take turns. Every client verifies the signatures.

Tests: `validator_that_withholds_the_transitions_of_its_record_blocks_no_feed`, `feed_of_one_server_ignores_an_unsigned_record`.
