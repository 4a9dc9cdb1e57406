# The payment record reported reversed payments as settled

**Found.** An independent test of the operator's procedures and upgrades, by a model. After a restart with data loss, a reversed payment was "already paid", and no new reference could be paid.
An independent test of the SDKs, by a model, also got a balance from before a receipt that the record had just returned.

**Cause.** The record stored heights and counts, but nothing that identifies a chain, and answered without asking a validator or raising `min_height`.

**Fix.** The record names blocks whose ancestors contain all that it knows. A write removes one only after it was proven, so a process that outlives
a restart cannot cover old payments with a new block. If the chain lacks one, the outbox compares the record's blocks downwards, and removes the reversed payments.
Discarding the whole record would have stopped every payer on a pruned network. A client that has itself verified a reversed block fails with `ChainReplaced`.

A record of release 0.3.0 is compared by the heights and timestamps of its payments. In protocol versions 1 and 2, that cannot reveal a reversal before the upgrade that
contained none of them, so the retained blocks above its last payment are read again. A rewind was rejected, because it leaves a gap in a complete record of a pruning network.
By analysis, a record that release 0.3.0 has continued with a payment after such a reversal must still be deleted. Test: `finds_a_payment_below_the_reversed_position_of_a_record_without_anchors`.

An answer from the record now needs a validator, and the archive if that has the header. Two tests required answers without a validator, which is this bug; they now
use a proxy that refuses feeds and batches. A process downloads one proof at its start and one every 5 to 10 s. With all changes to the outbox, at 10,000 payments/s in the dev profile and at a load average of 45,
p99 was 88, 99 and 82 ms, against 81, 91 and 83 ms in alternating runs.

**Tests.** `crates/saltmarsh/tests/cli/outbox/reversals.rs`, `removes_a_reversed_payment_from_a_record_without_anchors`,
`a_receipt_from_the_record_raises_the_height_of_later_reads`.

**Constant block time** hid a reversal, as an independent test of the clients, by a model, found. A receipt names its block only by height and time, and after the validators' clocks
were corrected backwards, both chains had such a block. The first fix counted a block without a digest as reversed if a reversed one had its time. A review by a model
showed that this removed imported payments that were not reversed, which no feed supplies again, and kept reversed ones if the record had no digest of their chain. Now a block with the
time of its parent is decided by its transfers in the feed. If those are pruned, it counts as reversed only if another block is, and no matching digest is above it.

The same review found two more reversed payments that stayed settled. Only the highest block of an import was proven, although an import can span a restart; now all are, at one
proof per 256 blocks. Blocks whose headers the validators have lost still share the result of the highest one. And `list_settled_payments` accepted a proof of up to 15 s ago.

Tests: `pays_a_payment_again_that_was_reversed_while_block_time_stood_still`, `keeps_exactly_the_imports_of_the_current_chain_while_block_time_is_constant`,
`removes_an_imported_payment_that_was_reversed_below_one_of_the_current_chain`, `accepts_an_import_whose_earlier_headers_are_lost`,
`an_outbox_that_outlives_a_reversal_lists_no_reversed_payment`.

**A lost header** hid a reversal from an outbox with `accept_pruned_history`, as that review suspected. The record now keeps the height up to which it was accepted
without a proof. A settled payment at or below it is reported only if its own block is proven, and otherwise its reference gets `HistoryPruned`. Removing such payments
would pay those twice that were not reversed. **Costs:** that refusal also occurs without a reversal, and `list_settled_payments` still lists them, because it serves to refuse copies.
Test: `reports_no_reversed_payment_as_settled_after_its_header_is_lost`.

**A record of two chains** kept its reversed payments, as an independent test of the clients, by a model, found. Release 0.3.0 had added a payment of the new chain above them, and the comparison ended at that block.
Every block of a record without anchors is now compared, except those below a proven tip. After a reversal its position is counted again from the remaining payments, because 0.3.0 can have counted either chain.
Comparing only after a wrong count would miss chains with equal counts, and a settled result is returned before any count is read. **Cost:** the first use of such a record takes one proof per 256 blocks with payments, or per 8 windows
of the archive, which must be available; an interrupted comparison starts again. This was not measured on a large record.
Test: `removes_a_reversed_payment_below_one_of_the_current_chain_from_a_record_without_anchors`.

That comparison stopped a complete record for good once the archive was lost, as an independent review, by a model, found. With `accept_pruned_history`, unavailable headers now count as lost ones, after one read timeout.
Test: `pays_from_a_record_without_anchors_whose_first_header_is_unavailable`.

**Open.** Under protocol version 2, release 0.3.0 can add a payment to a record of which only the position was reversed. Other hosts' payments below that one are then missing, and are paid again. A model found this by analysis.
Nothing in the record reveals the reversal, so the only fix is to read the whole feed again at the first use of every such record. That was not built: this scan saves no progress, so a command's timeout could stop an intact record for good.
Expected to fail: `finds_a_payment_below_the_last_one_of_a_record_without_anchors_after_a_reversal`.

The blocks above the record's last payment are read again, but pruned ones are skipped, so an SDK repeats another host's payment in them. An independent review, by a model, found this. The record has no digest of its position,
so it equals an intact record whose last blocks are pruned. A gap there would refuse all such records, and was not built.
Expected to fail: `does_not_repeat_a_pruned_payment_below_the_reversed_position_of_a_record_without_anchors`.
