# One old certificate made a client dial every validator

**Finder.** An independent test at scale, by a model.

**Symptom.** 170 clients on one core paused for 7 s. They then opened 1,000 connections per second, and never recovered.

**Cause.** An old certificate caused a request to all validators, on a second connection to each. The handshakes aged the next certificates. A failed check counted against the honest sender.

**Fix.** The sender's latest certificate [vouches for the old one](../one-incarnation-per-client.md), on the open connection. Its age counts up to the request, so a slow client does not age it.
A stream also verifies acknowledgements in their own tasks, because its reader could wait for a lock that one of them held.

Test: `old_certificate_is_checked_with_its_sender_alone`.
