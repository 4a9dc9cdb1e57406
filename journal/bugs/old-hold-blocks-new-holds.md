# An old hold blocked the outcomes of new ones

**Finder.** An independent test of the clients, by a model.

**Symptom.** While an archive with an old hold was unavailable, an accepted new hold got `unresolved` after 120 s.

**Cause.** One reader served all holds from the lowest cursor, and its timeout failed them all.

**Fix.** Each window of 1,024 blocks has its own reader, because blocks are archived by window. Holds on both sides of a boundary cost two readers until the earlier ones end.
Failing only the lowest hold was rejected: many old holds would each delay a new one by a timeout.

Test: `a_hold_in_an_unavailable_archive_does_not_delay_a_new_one`.
