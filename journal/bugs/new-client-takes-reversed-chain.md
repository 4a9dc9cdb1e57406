# A new client took the time, height or epoch of a reversed chain

**Finder.** Independent tests of client histories and of the SDKs, by a model. The epoch was a known issue.

**Symptom.** One server had missed a restart, or replayed its last certificate. A new client computed deadlines in the past, or got a `min_height` that the chain had not reached, and timed out.

**Cause.** Verifying a certificate stored it. Only some callers then checked its age, and the check of heights continued if the records were unavailable.

**Fix.** A certificate [changes nothing before it is accepted](../one-incarnation-per-client.md). A record removes the transitions that it reverses.

**Cost.** In a stall, a new client needs f + 1 answers for a height too.

Tests: `new_client_reports_no_height_of_a_reversed_chain`, `new_client_enters_no_reversed_epoch`.
