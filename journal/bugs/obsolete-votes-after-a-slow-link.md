# Obsolete votes stalled finality after a slow link was restored

Found by an independent stress test of real validators, by a model.

**Symptom.** The routes from two of four validators to a third carried 1 Mbit/s for 70 s, at 40,000 transfers/s. They were restored and
the fourth crashed. No block was final for 74 s. A slow disk had a similar effect.

**Cause.** A slow connection is never silent, so each sender queued up to 40 MiB of votes and shards. The receiver grants bytes only for new
blocks, so in a stall it read that backlog at the ungranted 1 MiB/s, and the current votes came last.

**Fix.** Either side closes a consensus connection on which more than a receive buffer's bytes wait, the oldest for 3 s. The sender counts its
queue and its socket's unacknowledged bytes. The receiver counts its unread bytes, because a kernel-tuned buffer holds megabytes. The new
connection starts with a status, from which consensus retransmits what is needed.

**Rejected.**
- An unconditional timeout: a large response that needs over 3 s on a slow link would never arrive, and a block that needs it would never be
  final. A connection is therefore exempt until the validator has finalized a block since it was established.
- Counting every throttled peer in `grant_backlog`: it does nothing for up to f slow routes, which look like a flood, and gives floods more.

**Result.** One run each on a busy machine: finality resumed in 1.6 s, and in 2.0 s instead of 18.7 at 10,000 transfers/s.

**Cost.** One or two `ioctl` calls per consensus connection every 250 ms. A link that is too slow for the votes is reconnected repeatedly, as is a
flooding peer with a large receive buffer. Each closure counts in `queue_overflows_total`.

**Tests.** `sender_discards_an_obsolete_backlog_in_its_socket_or_its_queue` and the others in `crates/saltmarsh-net/tests/transport/backlog.rs`.
