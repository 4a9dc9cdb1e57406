# The outbox stopped paying or answering

**Found.** An independent test of the SDKs, by a model. Calls got neither a result nor an error with a signer slower than 64 blocks, and beyond 391 payments of a suspended participant.
After a `rotate_key` that timed out and then executed, every payment was refused.

**Cause.** Stale guards were retried silently, only payments with a batch got errors, and the new key was discarded on any error.

**Fix.** Batches that stay outdated for the submission timeout give `OutdatedBatches`. The failures of running batches are reported to the payments that wait behind them.
After a rotation without a result, each refusal makes the outbox select the key that the chain has. An outbox whose runtime has ended is `Closed`.

A host that needs more than 64 blocks to read the others' payments and to sign still cannot pay while they do. That window is a rule of the ledger, so only a new protocol
version can change it. Version 4 does not. A window of a batch's whole validity would hold 4.8 million references at 50 ms and full blocks, instead of
256,000. A window bounded by its entries helps only on a quiet network, and needs a new index, because a lookup now visits each block. Beside a host that paid 10,000 references/s, a command with an empty record caught up with about 550,000 payments and paid in 5.6 s.

No client can avoid it for a slow signer: the signature covers the guard, whose count cannot be known ahead of its height. Expected to fail: `pays_with_a_signer_that_is_slower_than_the_guard_window`.

For a host that reads slowly, or that was off, one attempt took the guard's height and count from the validator's reference log, without reading the feed. The host then paid beside a faster one, but
`workers_with_shared_and_separate_directories_pay_each_reference_once` paid a reference twice. The ledger checks only the entries above the guard, and no proof shows that a reference is absent below it, so a host must read them all.
A faster scan would only move the limit, and was not tried. Expected to fail: `pays_while_another_host_pays_faster_than_it_reads_the_feed`.

**Tests.** `reports_a_signer_that_is_slower_than_the_guard_window`, `changes_to_the_key_of_a_rotation_that_executes_after_its_timeout`,
`reports_a_refusal_to_the_payments_that_wait_for_a_batch` and `an_outbox_whose_runtime_has_ended_is_closed`.
