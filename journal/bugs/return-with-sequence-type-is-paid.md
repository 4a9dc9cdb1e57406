# A return with only the payment type of a direct debit was paid

**Found.** An independent test of payment files, by a model. A pacs.004 with `SeqTp` `RCUR` and the instrument `CORE`, but no message name or mandate, was paid in the wrong direction.

**Cause.** `check_original_transaction` did not read `OrgnlTxRef/PmtTpInf`.

**Fix.** `SeqTp`, and the instruments `CORE`, `COR1` and `B2B`, refuse the return. A reason code such as `MD06` alone does not, because its definition does not exclude credit transfers.

**Test.** `refuses_a_return_with_the_payment_type_of_a_direct_debit`.

**Open.** An independent test of this fix, by a model, found four more forms that are paid: `CORE` in `LclInstrm/Prtry` or in `TxInf/PmtTpInf`, the code `CORAMIPM`, and a mandate with only `DtOfSgntr`.
