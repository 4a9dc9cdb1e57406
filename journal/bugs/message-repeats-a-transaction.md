# A repeated transaction without a UETR was paid twice

**Found.** An independent test of payment files, by a model. One pacs.004 listed a return twice.

**Cause.** Only UETRs were compared.

**Fix.** Without one, `TxId`, `RtrId` and `OrgnlTxId` must be unique for their bank. Customers often use a constant `EndToEndId`, so that counts only with the whole content of the transaction.

**Tests.** `refuses_a_repeated_transaction_without_a_uetr`.
