# Clients of release 0.4.0 skipped entries after a reversal

**Finder.** A review of the documented limits, by a model.

**Symptom.** Such a client resumed at a reversed cursor without an error.

**Cause.** Servers checked the cursors of JSON pages only, and those clients read binary pages and no restart records.

**Fix.** Servers check every cursor of `/v1/feed`. They cannot tell when an untagged one was saved, so they refuse it above any restart height.

**Cost.** On a network with a restart record, clients of release 0.4.0 read no feed above that height, and searches by release 0.5.0 can fail there.

**No fix.** A client of release 0.4.0 counts a follower toward f + 1 if its configuration lists it as a validator. Its requests equal those of any HTTP consumer, so a follower cannot refuse them.

Test: `feed_routes_refuse_a_cursor_of_a_reversed_chain`.
