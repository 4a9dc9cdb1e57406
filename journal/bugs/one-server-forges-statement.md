# One server forged a statement by avoiding its proof

**Found by** two independent tests of the proofs, by a model.

**Symptom.** A client with one endpoint printed a statement without a payment. The server had answered the request for the proof with `checkpoint_not_found`, or stated height 1.

**Cause.** Wherever no proof seemed possible, the client asked as many validators as it had, up to f + 1. The server decided when that was, also through a busy feed or a withheld upgrade.

**Fix.** Blocks of protocol version 5 need a proof or a full f + 1. The client first verifies a certificate that reaches the statement's end, and starts again if an unproven page reveals the upgrade.

That alone would refuse honest use, so more is proven. A genesis account starts from the genesis, and any account from its next transfer. A client with fewer than 2f + 1 endpoints reads a busy feed to its end.
An unproven page must also end where the query does.

The first fix left one way. A height at or below `min_height` was not verified, and a caller can raise that without a certificate. A server that stated exactly that height still hid the upgrade,
also from a feed. Every height above the latest verified block is now verified.

**Costs.** One server cannot supply the statement of an account that has neither a transfer nor a checkpoint, unless the account is in a genesis of version 5. With a busy feed, it sends that feed since the checkpoint.

**Tests.** `one_server_cannot_forge_a_statement_by_refusing_its_proof_or_understating_its_height`, `saved_min_height_does_not_hide_the_upgrade_that_makes_a_statement_provable` and `one_server_proves_statements_without_a_checkpoint_and_with_a_busy_feed` failed before.
