# One server forges a statement by withholding the upgrade to version 5

**Found by** an independent test of the API and the client, by a model.

**Symptom.** A client with one endpoint requested a statement up to the present. The server stated a height before the upgrade, and invented a credit at that height with today's timestamp.

**Cause.** Blocks before version 5 need only the configured validators. The server chose the statement's end, and nothing checked the entries' timestamps.

**Fix.** While no upgrade is known, a statement without an end needs a recent block or f + 1 validators. With a known upgrade, it ends after that.
An unproven entry must not precede `from_time_ms`, or follow the latest verified block. One from before the upgrade must not follow that either.

**Tests.** `one_server_without_a_recent_block_supplies_no_unproven_statement_up_to_the_present`, `entry_from_before_the_upgrade_cannot_have_a_later_timestamp`.

**Cost.** Before version 5, a client with fewer than f + 1 validators needs an end for a statement during a stall, or with a wrong clock.
