# A resumed or concurrent file reported another file's payment as its own

**Found by** an independent test of payments, by a model.

**Symptom.** Two files with one reference and different notes were both `settled` by one transfer.

**Cause.** Every receipt above the file's starting height counted as its own, and details were compared only before sending.

**Fix.** The [journal](../payment-file-history.md) has the ID of every batch, at four more syncs per batch. One function judges
receipts before and after sending. Before protocol version 3, two files can send the same batch; both rows can then be
`unconfirmed`.

**Tests.** `does_not_claim_the_payment_that_a_later_file_made_on_any_host`,
`settles_one_of_several_concurrent_files_with_a_recurring_reference`
