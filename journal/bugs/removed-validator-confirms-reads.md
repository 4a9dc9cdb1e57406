# A removed validator counted toward f + 1

**Found by.** An independent test of the SDKs, by a model.

**Symptom.** A removed validator that was still an endpoint, and one faulty member, confirmed a false owner and a false
absence.

**Cause.** Submissions counted members, but reads counted endpoints.

**Fix.** Both use `list_confirming_validators`.

**Test.** `removed_validator_confirms_nothing`.
