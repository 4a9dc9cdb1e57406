# An invalid tokens file raises the alert of a stopped validator

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `SaltmarshValidatorDown` fires instead of `SaltmarshApiCredentialsInvalid`.

**Cause.** No token is valid while the file is invalid, so the scrape is refused too.

**Not fixed.** Keeping the earlier tokens would ignore a revocation in the invalid file, and the alternative serves metrics without authentication. The summary of the alert that fires points to `/health/ready`, which names the file.

**Test.** `scrape_reports_an_invalid_tokens_file`, an expected failure.
