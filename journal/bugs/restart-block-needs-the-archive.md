# After any restart, an archive outage stopped new clients

**Finder.** An independent test of the SDKs, by a model.

**Symptom.** The restart block was in an unavailable archive. New outboxes and feeds timed out, and a transfer that had settled was unresolved.

**Cause.** A client that knew a record accepted no certificate without a proof of that block.

**Fix.** A recent certificate needs no proof, because its view and age exclude a reversed chain. An old one needs it only after a restart by an earlier release.

Test: `restart_that_reverses_nothing_needs_neither_a_new_client_nor_the_archive`.
