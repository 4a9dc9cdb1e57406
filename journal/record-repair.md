# How the outbox repairs its payment record

**Problem.** The repair of the record had [five faults](bugs/gap-closed-against-stale-position.md), and each had its own patch.
A review then found five more. Each test below is in `tests/cli/outbox/repairs.rs`, and failed before the change.

| Sequence | Result | Test |
|---|---|---|
| A repair without pruned blocks counts an imported transfer that had no reference. Another host then pays. | The counts match, so that payment is never read. **It was paid twice.** | `a_repair_counts_no_imported_transfer_without_a_reference` |
| A gap is extended above `confirmed`. An interrupted repair stores omitted payments, and a validator understates the count. | They offset the missing ones. **One was paid twice.** | `omitted_payments_do_not_close_an_extended_gap` |
| A backup is restored between a repair's scan and its edit. | The salt is unchanged, so the position counted a lost payment. It was reported as absent. | `finds_a_payment_above_a_gap_whenever_the_record_is_replaced` |
| Another process rebuilds the record after `update_record`, and saves a position above pruned blocks. | `list_attempts` omitted a payment. | `a_status_does_not_cover_a_record_that_was_rebuilt_without_a_payment` |
| `close` cannot read the count within its 1 s. | It dropped acknowledged payments. | `close_saves_a_payment_whose_count_is_unavailable` |

Three more were found by reading:

- A record that was deleted just before a repair got no gap for pruned blocks below the log. No request separates those steps, so only a unit test covers it.
- A position that another process had moved above the end of the log let later payments offset an omitted one.
- `has_recorded_payment` and `list_settled_payments` reported a settlement whose header is lost, although it may be reversed.

**Cause.** A repair took several transactions, and each trusted values from an earlier one. The salt was meant to detect a replaced record,
but a backup has the same salt. The record also stored two states that look complete and are not. One was a position above unread blocks.
The other was a gap whose count was only in `position`, which any repair can lower.

## The rules now

1. A scan yields only facts about the chain: the cursors that it found, and the last pruned height. One transaction lists the record's
   cursors and decides. `outbox/scan.rs` has that decision as two functions without I/O. If the record lacks a scanned cursor, the repair repeats.
2. An import counts only if the scan found it in the log.
3. Recording a gap sets `confirmed` to the count on which the validators agree. Only that count closes the gap.
4. A read from one validator stops at pruned blocks. Only a matching count or a repair moves the position above them.
5. A synchronization returns the height and count that it reached. A query's own snapshot must have that count at that height, or a later confirmed one, and no longer gap.

The format of the record is unchanged. A gap of release 0.4.0 is counted by one repair before it can close.

**Cost, not measured.** After pruned blocks, the retained ones are read from `confirmation_count` validators. A record with a gap read them
twice before, and now once. A record without one read them from one validator. A repair keeps 16 bytes per scanned payment.

**Rejected.** Identifying a restored file by its inode fails when inodes are reused. An exact count for each query would read every summary of the record.

## Three faults that a second review reproduced

Each test failed before its change. The first is in `repairs.rs`, and the others are in `mixed_records.rs`.

| Sequence | Result | Test |
|---|---|---|
| Another process rebuilds the record during a query. A validator omits one payment, and supplies a later one. | Rule 5 first compared counts at different heights. **The query missed a settled payment.** | `a_later_payment_does_not_offset_one_that_a_rebuilt_record_omits` |
| After a reversal without a restart record, the record imports payments of the new chain, below its old tip. | The rollback stopped at those. **It reported a reversed payment as settled, and missed one of the new chain.** | `removes_a_reversed_payment_below_imports_of_the_current_chain` |
| A rollback removes an import that had no reference. | It subtracted the import from the confirmed count, so each later repair failed with `IncompleteFeed`. | `pays_after_the_reversal_of_an_imported_transfer_without_a_reference` |

**Queries.** The history keeps the last end of the log that several validators have stated. A query compares its count at exactly that height.
If the record's position is above that end and unconfirmed, the query reads the end again. That costs one request, and no scan of the record.

**Rollbacks.** A record with a tip that is not reversed was taken to have two chains, and compared all of its blocks. The next section replaces that rule.

**Imports.** The record does not show whether a count includes an import. A restart across an import therefore returns to the start of the log, whose count is 0.

## No block covers another

That review left three cases as reasoned limits. Testing them found three more. In each sequence, a reversed payment stayed settled.
The third test is in `outbox/history/tests.rs` of the client, and the others are in `mixed_records.rs`.
The third and the fourth failed with the earlier rule restored in the new code, and the others with the earlier code.

| Sequence | Test |
|---|---|
| The record has two chains, and all of its tips are reversed. It looks like a record of one chain. | `removes_a_reversed_payment_from_a_record_of_two_reversed_chains` |
| The same, but a restart record explains the second reversal. | `removes_a_reversed_payment_below_the_restart_from_a_record_of_two_reversed_chains` |
| An outbox that has outlived the reversal writes a payment during the rollback, with unchanged tips. | `a_rollback_keeps_the_tip_of_a_payment_that_was_written_after_its_listing` |
| The record has two chains, block time is constant, and the payment's block is pruned. | `removes_a_pruned_payment_from_a_record_of_two_chains_while_block_time_is_constant` |
| A record of release 0.3.0 meets one signed restart. Storing the restart added a current tip, which then covered every payment. | `removes_a_payment_that_a_restart_has_reversed_from_a_record_without_anchors` |
| A record of the reversed chain is restored between a query's proof and its search. | `a_query_finds_no_reversed_payment_that_is_added_during_its_proof` |

**Cause.** A rollback inferred from the tips that the record had one chain, and then let a block of the current chain cover the lower ones. The tips cannot show that.

**Rules.** The search for a common block is deleted.

1. A rollback compares every block, and moves the position to the start of the chain.
2. It applies only if the record still has the payments that it listed. Otherwise it repeats.
3. After a reversal, it removes a payment that neither a header nor the feed decides. No count need include an import, so removing one causes a gap at once.
4. A restart record keeps the position only if the comparison of the payments below it finds no reversed one.
5. A query proves the anchors after its search, and repeats if a rollback has lowered the position.

**Cost, not measured.** A rollback or a restart takes one proof for each 256 blocks with payments, and more from an archive. A rollback also reads the feed again.
Pruned blocks below the log, and lost headers of payments, then cause a gap. Before, a record of one chain avoided that.

**Rejected.** Writers could refuse a record whose tips they have not proven. But release 0.4.0 shares the format and does not refuse, and `close` would need a validator.

## A restart is a rollback

Rules 4 and 5 left three cases as reasoned limits. All were real, and testing the third found a fourth. The tests are in `mixed_records.rs`, and each failed with those rules.

| Sequence | Result | Test |
|---|---|---|
| A signed restart follows an unsigned reversal, and the header of a reversed payment is lost. | It stayed settled. | `reports_no_reversed_payment_whose_header_is_lost_below_a_restart` |
| The same, but its block is pruned and block time is constant. | It stayed settled. | `removes_a_pruned_payment_below_a_restart_while_block_time_is_constant` |
| The unsigned reversal removes no recorded payment, and the new chain has one below the log. | The position skipped it. **It was paid twice.** | `finds_a_payment_below_a_restart_that_follows_an_unsigned_reversal` |
| A search reads a reversed payment, and the record is correct again before the next lookup. | The query returned it. | `a_query_discards_a_reversed_match_that_is_removed_during_its_search` |
| A search by content reads a reversed payment, and repeats after the rollback. | It kept the first match. | `a_repeated_query_discards_the_reversed_match_of_its_first_search` |

**Wrong guess.** The first three seemed to need a record of two chains. The third has only one: no anchor lies between the two reversals.

**Rules.** These replace rules 4 and 5. The code that moved the position back to the restart height is deleted.

4. A restart that reverses an anchor causes an ordinary rollback. Its only privilege is that blocks from the restart height on need no header.
5. A search returns the tips of its own transaction, and the query proves those. Each search starts without matches.

**Cost.** A signed restart now has the costs of any rollback, and reads the feed again. Pruning causes no gap if the count shows that the record is complete.
Pruned blocks below the log do cause one, as do lost headers of payments and undecided payments.

**Rejected.** A counter of rollbacks returns to an earlier value when a backup is restored. Keeping the position up to a matching anchor fails because that anchor can be of another chain than the position.

**Undecided payments.** A rollback that found no reversed block kept the undecided payments, and so did the proof of an import.
So a reversed import stayed settled if its block was pruned and had its parent's time. `removes_a_reversed_import_whose_block_is_pruned_while_block_time_is_constant` reproduces that.
An undecided import now causes a rollback, and every rollback removes the undecided payments. That also covers a record of release 0.3.0, which has no test for this case.

The cost is a gap without any reversal, because a valid payment in such a block is removed too. An operator who accepts that gap must check its references elsewhere.

## A sixth review

Two reasoned leads were real. The tests are in `mixed_records.rs`, and both failed before their change. A third, for an undecided payment in a record of release 0.3.0, passed at once.

| Sequence | Result | Test |
|---|---|---|
| A record of release 0.3.0 has a reversed payment whose header is lost, and a later one of the current chain. | The later one covered it, by a rule that was meant for imports. It stayed settled. | `reports_no_reversed_payment_whose_header_is_lost_from_a_record_without_anchors` |
| Block time is constant, and another process removes a reversed import between a lookup and its proof. | The proof found no payment to compare, and so no difference. The lookup returned the import. | `reports_no_reversed_import_that_is_removed_during_its_proof_while_block_time_is_constant` |

That rule is deleted, so a lost header of an import causes a gap too. An ambiguous block without a payment in the record is undecided.

## A proof that outlived a restart record

A run retried a row while the network restarted with data loss. **It then reported a reversed row as settled.** That needed a restart of 5 to 15 s, so the test failed only on a loaded machine: in 24 of 30 runs on six shared cores.

After 5 s, a lookup first reads the restart records, and rolls the record back. The repeated lookup had no result, so the proof from before the restart still counted for 15 s.
The process thus never compared the blocks that it had seen itself. A new restart record now discards that proof, and 30 of 30 runs pass. Test: `reports_no_row_as_settled_after_it_has_read_a_restart_record`.

## The failure of a test under load

`reports_no_reversed_payment_as_settled_after_its_header_is_lost` failed once, because the outbox paid the reversed reference instead of refusing.
A delay of 1.1 s before each read of the count reproduces the same assertion failure. The background task reads the count too, so it must also be delayed.

`close` wrote only the payments up to the last counted height. The position did not count the dropped payment either, so this could not pay twice.
It caused a rescan, or a gap after pruning. `close` now writes every payment in memory. It first waits for results that were returned but not yet inserted.

## The model test

`two_outboxes_pay_once_while_blocks_are_pruned_and_their_record_is_replaced` lets one outbox pay while another queries. A seed selects the calls, another host's
payments, the retention, and the requests at which the record is deleted or restored. The feed decides each answer. The threads' order is not seeded.
The earlier code failed with the first seed, by reporting a paid reference as absent.
