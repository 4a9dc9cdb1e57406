# A second host paid references that release 0.2.0 had ignored

**Found by** an independent test of payments, by a model.

**Symptom.** A copy of such a file was paid again on a host without the import. On the importing host, `transfer
--reference` paid a value of any column but `EndToEndId` again.

**Cause.** The chain lacks those references, and a single transfer looked up no alias.

**Fix.** A file's rows are compared with the participant's transfers without a reference before protocol version 3, unless a
known journal accounts for them. That costs one read of those blocks per host, and one `--allow-duplicate` for a new payment
that equals such a transfer. Publishing the references as transfers of zero was rejected, because they would appear in
statements. `transfer --reference` makes the same comparison, and now has `--allow-duplicate`; so do rows without references.

A later test, by a model, showed the cost: `transfer --reference` is also refused once after an equal plain `transfer`, on a network that never had a file. Releases 0.1.0 and 0.2.0 signed
the same batch for that command and for a file of one row, so no host can tell them apart. Exempting batches of one transfer would pay such a file's row twice, and the refusal stays.

A review of that fix, by a model, found that the SDKs' outbox paid the value of another column again even after the import, because only the program looked up aliases.
The outbox now does, and fails with `ImportedAlias`. That costs a second lookup per batch, and only on a network that began before protocol version 3.

A further review, by a model, found that this refusal could end a resumed payment whose batch from the ended process was still pending, and then settled. Skipping the check would pay an imported row
again if nothing had been sent. So the outbox follows the chain until every such batch has executed or expired, and refuses only then. The payments behind it wait too, for about 85 s with the default parameters.
Tests: `an_alias_does_not_refuse_a_resumed_payment_whose_batch_is_pending`, `an_alias_refuses_a_resumed_payment_after_its_batch_has_expired`.

**Open:** the SDKs' outbox is not checked on a host without the import, and neither are pruned blocks. No rule is right in both of these histories:

1. Release 0.2.0 paid a file's row with the reference `A`, which it ignored. An SDK on another host then sends `A` with the same accounts and amount.
2. An SDK of that release sent the same transfer, which had no reference. Today's SDK then sends a new payment `A` with the same accounts and amount.

The batch has the same form, the chain has no other trace of it, and the host has no file in either. The first payment must not be sent, and the second must. A command can
refuse both and ask its user. An outbox has no user: it would drop recurring payments of programs that follow the documentation and never used a file. It would also
have to read and keep every transfer from before version 3 ahead of its first payment. Both histories are tests.

**Tests.** `refuses_rows_that_can_be_old_transfers_on_a_host_without_their_journal`,
`refuses_a_single_transfer_whose_reference_an_old_run_ignored`,
`refuses_a_single_transfer_with_an_ignored_reference_on_a_host_without_its_journal`,
`an_outbox_refuses_a_reference_that_an_imported_row_has_in_any_column`,
`an_outbox_pays_a_new_reference_that_equals_an_old_transfer_without_one`; expected to fail:
`an_outbox_does_not_pay_an_ignored_reference_on_a_host_without_its_journal`
