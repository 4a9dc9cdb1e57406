# A mapping key with a less specific bank ID is bypassed

**Found by** an independent test of the latest fixes of payment files, by a model.

**Symptom.** The key `990001/5501` was ignored once the message added `ClrSysId`, so the bank's account was paid instead of the customer's. A BIC of 8 characters was ignored for one of 11. Release 0.5.0 does the same.

**Cause.** `list_other_keys` compares only full bank IDs.

**Open.** No fix was tried, and no test shows it.
