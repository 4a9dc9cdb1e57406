# A feed of one follower hung after a reversal

**Finder.** An independent test of earlier leads, by a model.

**Symptom.** The new chain was shorter. `next_entry` returned neither an entry nor an error.

**Cause.** The follower answered `height_not_reached`, and the client asked only validators for the records.

**Fix.** That answer names the new incarnation too, so the client [verifies the follower's records](../one-incarnation-per-client.md).

Test: `running_feed_fails_after_a_restart_has_reversed_its_entries`.
