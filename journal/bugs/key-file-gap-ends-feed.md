# A briefly missing key file ends a feed

**Found by** an independent test of the API and the client, by a model.

**Symptom.** A key file is missing, empty or outdated when a session opens. A feed ends instead of waiting.

**Cause.** Those errors count as permanent.

**Open.** No fix was tried, and it has no test.
