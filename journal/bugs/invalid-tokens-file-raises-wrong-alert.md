# An invalid tokens file raises the alert of a stopped validator

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `SaltmarshValidatorDown` fires instead of `SaltmarshApiCredentialsInvalid`.

**Cause.** No token is valid while the file is invalid, so the scrape is refused too.

**Fix.** Keeping the earlier tokens would ignore a revocation in the invalid file, and serving all metrics would need no authentication.
A scrape therefore gets only `api_credentials_invalid 1` during that time, which `/health/ready` shows to anyone too.

**Test.** `scrape_reports_an_invalid_tokens_file`.
