# A second host paid references that release 0.2.0 had ignored

**Found by** an independent test of payments, by a model.

**Symptom.** A copy of such a file was paid again on a host without the import. On the importing host, `transfer
--reference` paid a value of any column but `EndToEndId` again.

**Cause.** The chain lacks those references, and a single transfer looked up no alias.

**Fix.** A file's rows are compared with the participant's transfers without a reference before protocol version 3, unless a
known journal accounts for them. That costs one read of those blocks per host, and one `--allow-duplicate` for a new payment
that equals such a transfer. Publishing the references as transfers of zero was rejected, because they would appear in
statements. **Open:** on a host without the import, single transfers and the SDKs are not checked, and neither are pruned
blocks.

**Tests.** `refuses_rows_that_can_be_old_transfers_on_a_host_without_their_journal`,
`refuses_a_single_transfer_whose_reference_an_old_run_ignored`; expected to fail:
`refuses_a_single_transfer_with_an_ignored_reference_on_a_host_without_its_journal`
