# Payee confirmation accepted either of two participants with one name

**Found by** a review of the documented limits, by a model.

**Symptom.** With two participants named "Example Bank", that name confirmed the accounts of both, so a mistyped account of the
wrong one was paid.

**Cause.** The check compared the name with the owner's only. The ledger does not require unique names.

**Fix.** A name that two owners in the client's directory have is refused with `AmbiguousPayee`, which asks for the number.

**First version.** A client downloaded later owners only for an unknown account, so until then the name confirmed the earlier one. A check by name now reads the later
owners, at most once in 10 s. A client with fewer than f + 1 endpoints asks those that it has, and uses their answer only to refuse a name.

**Costs.** A check by name fails while the validators are unavailable; one by number does not. A name that became ambiguous in the last 10 s can still be confirmed.

**Tests.** `name_of_two_owners_confirms_neither`, `name_of_a_later_owner_confirms_no_account_of_genesis`.
