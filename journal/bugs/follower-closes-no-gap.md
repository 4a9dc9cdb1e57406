# A follower with all blocks did not close a gap

**Finder.** An independent test of the clients, by a model.

**Symptom.** After one call during the restart of its follower, a host failed with `history_pruned` for good.

**Cause.** The search of a gap asked only the validators whose statements count.

**Fix.** It asks untrusted followers too. Their entries are proven, and only the count of the reference log closes the gap.

Test: `an_untrusted_follower_closes_a_gap`.
