# A claim could not name an offline signer

**Found** by an independent test of the operator's tools, by a model. `proof bundle --batch offline:N:BATCH_ID` was refused.

**Cause.** The argument was split at its first colon.

**Fix.** It is split at the last.

**Tests.** `a_claim_can_name_an_offline_signer`.
