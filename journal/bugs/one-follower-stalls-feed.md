# One follower stalled a feed

**Finder.** An independent test of the clients, by a model.

**Symptom.** With two untrusted followers, valid empty pages of the nearer one kept a feed at its cursor, without an error.

**Cause.** After a short page, only confirming validators took turns.

**Fix.** For proven pages, followers take turns too. Unproven pages still rotate among validators.

Test: `a_feed_leaves_the_follower_that_withholds_its_entries`.
