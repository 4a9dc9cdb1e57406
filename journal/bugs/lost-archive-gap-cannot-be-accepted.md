# The gap of a lost archive could not be accepted

**Finder.** An independent test of the clients, by a model.

**Symptom.** Despite `accepted_pruned_height`, every call timed out with `history_unavailable`, with or without a record.

**Cause.** Only `history_pruned` led to a gap or an unproven anchor.

**Fix.** Unavailable blocks count as pruned if they are both accepted and below the `first_available_height` of `confirmation_count` validators.
The acceptance alone does not suffice: an outage of the archive would then leave a gap in a record that could have been complete.
The first call takes [3 to 9 read timeouts](lost-anchor-is-proven-repeatedly.md).

Test: `pays_only_after_the_blocks_of_a_lost_archive_are_accepted`.
