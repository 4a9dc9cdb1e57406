# Payee confirmation accepted either of two participants with one name

**Found by** a review of the documented limits, by a model.

**Symptom.** With two participants named "Example Bank", that name confirmed the accounts of both, so a mistyped account of the
wrong one was paid.

**Cause.** The check compared the name with the owner's only. The ledger does not require unique names.

**Fix.** A name that two owners in the client's directory have is refused with `AmbiguousPayee`, which asks for the number.

**Limit.** A client downloads later owners only for an account that it does not know, or for a payment file. Before that, the name
confirms the one owner that it knows, which is the earlier one. A download for every check would need f + 1 validators for accounts
of genesis too, which a client with one endpoint lacks.

**Test.** `name_of_two_owners_confirms_neither`.
