# The return of a direct debit pays in the wrong direction

**Found by** an independent test of payment files, by a model.

**Symptom.** A pacs.004 message returns a direct debit. It pays in the wrong direction.

**Cause.** `OrgnlMsgNmId` is not read, so `InstgAgt` is always the payer.

**Fix.** A return is refused if `OrgnlMsgNmId` names a direct debit, or `OrgnlTxRef` has the elements of one. Without either, it equals the return of a credit transfer.

**Test.** `refuses_the_return_of_a_direct_debit`.
