# How votes spread

## Problem

Simplex has every validator broadcast every certificate. With 101 Falcon signatures that is
2 × 67 KB × 150 = 20 MB per validator and block, against 0.2 MB for the votes themselves. The
broadcast exists for liveness: Byzantine voters can complete a quorum at selected validators only.

## Options

Commit `c490266` contains all three, selected by `SM_SPREAD`; `6816088` removes the losers. WAN
setup, `reference` traffic for 16 to 20 s, one run each. The first row had three forward targets,
the others two.

| Option | Sent per block, median (max) | CPU per block | Finality p50 | Acknowledgement p50, p99 |
|---|---|---|---|---|
| **Direct votes, advertisements, repair by bitmap** | 486 (542) KB | 21.6 ms | 204 ms | 427, 661 ms |
| The leader collects finalize votes and broadcasts the certificate | 385 (607) KB | 16.2 ms | 244 ms | 474, 750 ms |
| Every certificate broadcast | 20.7 (21.4) MB | 85.3 ms | 1,154 ms | 13.4, 23.2 s |

Broadcast reached 1.1 blocks/s and 3,700 transfers/s, which matches the benchmark peer. The collector
is cheapest, but it adds a hop, sends 10 MB from one machine, and lets one faulty leader withhold a
finalization. It misses the 700 ms target without any fault. Direct votes are kept.

## What replaces the broadcast

- An advertisement of about 10 bytes on every message. It names views only: at most one block per
  view can have a certificate, so the requester supplies the digest to which its bitmap refers.
- Repair on a 100 ms tick, for what was already missing at the previous tick.
- Recovery answers were first designed to carry the highest certificate. That is 10 MB per restarting
  validator, and 1.5 GB when all restart (calculated). They now carry a claim that counts only once
  ordinary repair has confirmed it.

## Repair floods

The first limiter dropped excess requests without cost, so a flooding peer always got the full rate.
Refused requests are now charged. Local `byzantine` workload for 40 s, three alternating runs:

| Commit | Repair responses per block | Acknowledgement p99 |
|---|---|---|
| `6816088` | 648, 719, 706 KB | 1,509, 1,787, 2,175 ms |
| `d4d16e8` | 302, 110, 143 KB | 3,168, 1,235, 1,952 ms |

The p99 followed the host's CPU contention, not the change: the machine waited 86, 89 and 272
CPU-seconds in the first row, and 254, 3 and 45 in the second. A peer that stays exactly at the limit
still gets 256 KiB/s.

## The peer's settings

One WAN run each, with drifted clocks: rotating leaders gave 1.19 blocks/s and a finality p50 of 949 ms;
terms of 16 views 1.56 blocks/s and 1,058 ms; with two optimistic views and two worker threads
1.56 blocks/s and 2,213 ms. The comparison uses the second. Its traffic is 20 to 22 MB per block in each.

## Details of release 0.5.0

These add to [the manual](../docs/developers/protocol.md).

### Certificates without broadcast

- **C1 Direct votes.** A vote goes from its signer to each peer once. The journaled bytes are sent
  again on a new connection, when a peer catches up, and every 1.9 s while the view is stalled. Each
  validator assembles certificates itself. It verifies nothing but the leader's and repeated votes until q equal
  votes are present, then only as many as the quorum needs, each once.
- **C2 Advertisements.** Every message carries the sender's epoch, view, finalized height, highest
  finalization, highest complete view, the run of nullified views below its term, whether it can
  lead, its suspicion, its clocks and its quorum round trip: about 25 bytes. It is sent alone if no vote carried it for
  550 ms.
- **C3 Repair.** A validator requests what has been missing for 40 ms, or proportionally longer if T is above 600: certificates
  that peers advertise, that a proposal needs, or of which it lacks at most three votes, and blocks with
  f + 1 votes. A request has the bitmap of the signatures or shards already held, and the response
  contains only the rest; the last W finalizations are kept for this. It asks the nearest peers first, 1, 2, 4, then 8 at a time, and those that
  failed to answer last, and sends each peer at most 300 / n unanswered requests per second (at least 2). Blocks more than 48 below a certified one are left to catch-up.
  So are all blocks while its own finalized block is older than T, it holds a higher finalization, and f + 1 peers are over 16 blocks ahead.
- **C4 Response limits.** Responses cost each peer an equal share of 600 KiB/s, which it may overdraw by
  one response; a refused request is charged too, so a flood gets nothing. Responses above 4 KiB
  also share a budget of 768 KiB/s, with a burst of 384 KiB or one peer's, for blocks, and another for signatures.
  While a shared budget is exhausted, refused peers take turns, the one that has used least first. A turn is a credit for
  that peer's requests of the next 5 s. After 2T and an idle interval without a finalization, a peer's first copy of each block
  never exhausts its own budget, and costs the shared one a quarter, within `max_payload_bytes_per_s`.
- **C5 Advertised skips.** A view that f + 1 peers advertise as nullified counts as skipped in N1
  and N2. It never advances the view.
- **C6 Admission.** A vote is accepted only from its signer's connection, for an unfinalized view near
  the current one or near the start of the next terms, and once per signer, kind and view. A nullify vote
  is accepted for every unfinalized view of the current term up to the current one. A shard is at most that of `max_block_bytes`. Each peer's
  shards and proposals that wait for a block have a quota, in which those of earlier terms give way. A response is accepted only while a request
  to its sender is unanswered.
- **C7 Suspension.** An invalid signature, an invalid shard, a malformed message, repeated unsolicited
  responses, or a sustained rate of unanswered requests and repeated obsolete votes above eight times that of C3 disconnects its sender
  for 30 s, then 120 s, then 480 s. Suspended peers return 2 s apart. Nothing unverified is relayed, so no honest validator is suspended.
- **C8 Evidence.** Two conflicting votes of one signer in one view are verified and kept.
- **C9 Shard subscriptions.** A vote carries its shard only to peers that subscribe. A validator
  subscribes to the nearest 1.2k voters, at least k + 2. Whenever a block that it needs has not decoded after 40 ms,
  it adds one of that block's voters per missing shard, unless blocks are left to catch-up (C3). If its finalized block is then also 3 s old, it subscribes to nobody.
  The addition lasts for 2 s, and until the peer that it replaces sends a shard again. Each new source resends its recent shards.
  To open TCP's windows before a failure, every other voter in turn gets 16 shards of 64 KiB or more, and again when their size has doubled.
  A peer that has requested a block also gets the header with each notarize vote of that term, since its leader may be withholding proposals.
- **C10 Expected bytes.** For each block that it votes for or finalizes, a validator [reads](../docs/developers/transport.md#read-budget) two votes and two
  shards of that block's size from every peer. For each request, it reads the response from that peer. Other bytes
  get a small share of the link, so useless messages delay their own sender.
- **C11 Catch-up's knowledge.** A finalization that [catch-up](../docs/developers/catch-up.md) verifies is journaled, advertised and served like any
  other, before a block below it is imported. A stored transition is adopted when its epoch's consensus starts. The
  f + 1 honest signers then finalize its block and serve it, whatever its source does. After a start, repair also serves the
  last 256 stored blocks that no stored finalization covers, up to 128 MiB.
