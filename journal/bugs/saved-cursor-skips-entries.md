# A feed that resumed from a saved cursor skipped entries after a restart with data loss

**Symptom.** A consumer saved `900:0`, and a restart replaced the chain from height 800 on. A new feed at that cursor reported no error.
The consumer kept its reversed entries, and never got those of the new blocks 800 to 899. Python was affected while running too, because it opened a feed for each page.

**Cause.** A cursor was only a position, and a restart reuses positions.

**Rule.** A `FeedCursor` names the incarnation of the last block that was read: `HEIGHT:INDEX@TAG`. The first incarnation has no tag, so the cursors of release 0.4.0
keep their meaning. A cursor is refused if a later [restart record](../restart-record.md) is at or below that block. `HEIGHT` alone, which no feed returns, means the current chain.

A feed reads the records before its first page, and after a gap of over 5 s between its certificates. It drops a page during which it has learned a record.
An outdated tag therefore causes a refusal, and never an omission.

A client without `verify_proofs` can get the records from one server, and a page from another that has missed the restart. So it checks the page's own tag too.

For a plain HTTP consumer, the server applies the same rule to JSON pages and events. It cannot for binary pages, whose frozen format has no tag.

| What the cursor names | Result |
|---|---|
| A block's digest | Not built. One proof would replace the request to all validators. But it changes every network's cursors, and pruned headers, old cursors and the height at which to resume still need the records. |
| The record's number | Not built. Two restarts from one backup have the same number. |
| A separate field that the consumer saves | Not built. Existing consumers would not save it, and could never resume after a restart. |
| 8 bytes of the incarnation, in the same text | Chosen |

**Costs.** A new feed asks all validators for the records, as does a consumer after each pause of over 5 s. A client does so at most every 5 s.
A retroactive record stops each consumer once, because a cursor without a tag can be from before that restart. The error states both ways to resume.

**Limit.** A client that is pinned, or has fewer than 2f + 1 validators, relies on one server for the records. Nothing proves that there is no later record.

Tests: `new_feed_refuses_a_cursor_that_was_saved_on_a_reversed_chain`, `feed_command_refuses_a_cursor_of_a_reversed_chain`.
