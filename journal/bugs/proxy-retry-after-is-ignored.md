# Requests ignored the `Retry-After` of a proxy

**Finder.** An independent test of proxies, by a model.

**Symptom.** A proxy that answered 429 with `Retry-After: 30` got a request every 250 ms.

**Cause.** Only `retry_after_ms` in a validator's body was read.

**Fix.** The header's seconds become the `retry_after_ms` of a proxy's error, with the same limit of 30 s. A date in the header is ignored.

Test: `a_read_waits_for_the_retry_after_header_of_a_proxy`.
