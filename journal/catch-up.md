# Catch-up

## Problem

A validator that missed an hour lacks 9,000 blocks, or about 1.5 GB. It must vote again within 10 s,
although 50 of its peers may lie, and the others' p99 latency may rise by at most 10%.

Unless a section says otherwise, every figure comes from `saltmarsh-bench` on a 32-core machine that other jobs saturated (load
average 90 to 220). Each configuration ran once unless a range is given.

## Replay against a snapshot

31 validators, 2 million accounts, 1,300 full blocks, 100 transfers/s. Nine validators with an
`old_disk` fault started one after another, alternating between the three rows.

| Disk height | Method | Time until a vote for a final block (3 restarts) |
|---|---|---|
| 1,024 | replay 276 blocks | 1.2 to 1.6 s |
| 769 | replay 255 more | 2.4 to 2.8 s |
| 768 | snapshot at 1,024, then 276 blocks | 2.5 to 3.2 s |

A snapshot costs as much as about 256 full blocks, so that is the threshold. This was measured before
multi-buffer SHA-256, which speeds up both methods. At 5 ms per block, replaying an hour would take
45 s. The threshold ignores the size of the state: with 20 million accounts replay would be faster up
to about 2,500 blocks (calculated). [Certificate compaction](certificate-compaction.md) compares
checkpoint intervals.

## Rejoining at 10,000 transfers/s

A chain of 1,832 blocks ends 808 blocks after a checkpoint, as one of 9,000 does, so the work before
the first vote is the same. The time is that of the slowest rejoining validator.

| Validators | Rejoining | Blocks behind | Time | Longest finality gap | Largest RSS | Load average |
|---|---|---|---|---|---|---|
| 16 | 1, empty disk | 1,832 | 3.4 s | 0.5 s | 117 MB | 90 |
| 31 | 5, empty disk | 1,832 | 10.0 s | 0.6 s | 128 MB | 169 |
| 151 | 5, empty disk | 9,000 | 15.3 s | 0.9 s | 148 MB | 157 |
| 151 | 5, old disk | 1,832 | 11.4 s | 0.6 s | 174 MB | 190 |
| 151 | 50, empty disk | 1,832 | 52.5 s | 2.5 s | 164 MB | 183 |

Every run acknowledged every transfer and passed the history check. The rows are from different
commits. **No run with 151 validators met the 10 s target**, and none can show the effect on p99,
which was 0.7 to 7 s before the rejoin began. With 50 rejoining, finality never stopped, but
throughput fell to 4,100 transfers/s. With 31 validators, p99 was 674 ms during the rejoin and 677 ms
over the whole run.

## The same on a quieter machine

The suspects were the download limit, the flush of every 3 MiB import, and downloading blocks only
after the snapshot. None was the cause: the validators had lacked CPU time. The download code did not
change between these rows. The load average includes the run itself; a range runs from start to end.

| Chain | Other jobs | Load average | 5 old disks | 5 empty disks | 50 empty disks: time, longest gap, p99 |
|---|---|---|---|---|---|
| 1,832 | many | 100 to 132 | | 11.0 s | |
| 1,832 | some | 38 to 69 | 3.3 s | 4.0 s | 25.6 s, 0.95 s, 2.1 s |
| 10,024 | many | 35 to 92 | 11.1 s | 8.6 s | |
| 1,832 | not recorded | 46 to 75 | | | 20.8 s, 0.70 s, 10 s (generator delay 4 s) |

The runs with few or no other jobs are in [the serving budget](serving-budget.md#rejoin-times). Of 3.3 s, 2.6 s are the
download at its limit of 64 MiB/s. Fifty validators need about 10 GB, which takes 13 s at the
servers' total limit (calculated).

## Request floods

Every requester had a burst of 1 GiB and 8 MiB/s. Only catch-up needs a burst, so a peer that claims to
be current now has none. Its guaranteed rate is 1 MiB/s, and a shared 12 MiB/s keeps backfill at full speed
while nobody floods. A fixed 1 MiB/s would never catch up with a chain of single-transfer batches
(7 MB/s), so a lagging peer also gets three times the chain's growth.

| 8 flooders for 20 s, 151 validators | Sync bytes per honest validator and block | Per second | Load average |
|---|---|---|---|
| Before | 2,082 KB | 3.0 MB | 132 to 183 |
| After | 135 KB | 0.36 MB | 80 |

Reserving the burst for recent heights was rejected: a flooder would request those at no cost. It can
also claim to lag, and then gets the old burst and, at the reference load, about half the old rate
(calculated for 8). In the second run the same flooders' consensus repair requests cost another 1.0 MB per
block.

## Cost over time

Four validators, 20,000 accounts, 10,000 transfers/s. Each pair of chains ends at the same offset from
a checkpoint. Proofs are HTTP requests at random heights (300 blocks, 120 transfers); the transfers'
blocks had been read once a few seconds earlier. Certificates have three signatures here.

| | 1,832 full | 9,000 full | 1,152 empty | 2,000,000 empty |
|---|---|---|---|---|
| Restart until a vote for a final block (3 restarts) | 0.8 to 1.1 s | 0.7 to 1.0 s | 0.5 to 0.7 s | 0.4 to 0.6 s |
| Peak RSS, median | 62.0 MB | 62.1 MB | 50.5 MB | 50.4 MB |
| Block proof, p50 | 0.14 ms | 0.19 ms | 0.17 ms | 0.30 ms |
| Transfer proof, p50 | 2.9 ms | 2.9 ms | | |

Only the block proof grows, with the logarithmic length of its history path.

## Choices without a measured alternative

- **A history path per range.** Following parent digests down from the certificate would need every
  later header before the first block could be trusted. A path adds at most 700 bytes to a range of
  1 MiB at 2 million blocks, and lets ranges be verified in any order.
- **Tasks are derived in every step** from the tip, the target and the store's missing ranges. There
  is no retry queue from which a failure could lose a range.
- **Server limits are divided by n − 1.** A fixed limit per peer that suits four validators lets eight
  flooders take megabytes per second from each of 151.
- **Giving up on payloads is reversible.** Waiting until all peers say "pruned" lets one silent peer
  block header backfill forever. Accepting f + 1 such answers for good loses the payloads if their
  only holder is down. The validator does the latter but keeps asking.

## Mistakes that tests found

| Mistake | Found by | Fix |
|---|---|---|
| The search for further damage stopped at an empty block, so a damaged segment cost one replay retry of 1 s per run of nonempty blocks | cluster test | skip empty blocks |
| A pruned store without snapshots waited for a peer to get ahead, which a stalled network never does | review | the local state alone starts the download |
| The manifest of a removed snapshot was requested for up to 48 s | simulator | follow the newest checkpoint until a manifest arrives |
| A range planned before a snapshot kept its pruned first height, so no peer was asked | simulator | each request starts at the first needed height |

## Details of release 0.5.0

These add to [the manual](../docs/developers/catch-up.md).

### Steps

1. **Detect.** Peers advertise their epoch and finalized height. The validator asks for a certificate
   when f + 1 peers claim a later epoch, a lead of more than 32 blocks, or a lead of more than 3 that it
   has not made up after 500 ms; when any peer claims a lead
   and its own height has not changed for 1 s; or when its highest block has no finalization. A claim
   causes nothing but that request, and f peers cause none while blocks become final. Removed validators do not count toward f + 1.
2. **Target.** It verifies and stores the transition of each missed epoch, then verifies one
   finalization of the current epoch. Consensus [passes it on](../docs/developers/protocol.md#certificates-without-broadcast) (C11), because
   the peers that hold its block may not know that it is final.
3. **Snapshot.** If the target's `checkpoint_height` is at least 256 blocks and 51 s above its state, it downloads that snapshot,
   unless the blocks are smaller. It also does if f + 1 peers have pruned the next block. The target's `state_root`
   authenticates the manifest, and the manifest each chunk. Verified chunks survive a restart.
   If f + 1 peers have not yet written that snapshot, it takes the previous one, which the checkpoint block's header authenticates.
4. **Blocks.** It downloads up to 32 ranges in parallel, of 48 MiB together. Those that wait for an earlier one raise that to at most 144 MiB. Each range is
   authenticated alone: parent digests link its blocks, a history path links the last one to the
   epoch's certified header, and each header commits to its payload and outcomes. The consensus
   thread stores and executes them in order, up to 8 MiB at a time, unless consensus holds them and their finalization. Once the last range is
   requested, it asks for the next target. That repeats until consensus takes over.
5. **Backfill.** While voting, it fills the gap below the snapshot in parallel ranges, oldest first. It then
   fetches one finalization for each checkpoint interval that lacks one.

Backfill also replaces headers, payloads, validator sets and epoch finalizations that fail their
[checksum](../docs/developers/storage.md#damage). Blocks that a restart must replay come first and have no rate limit.
Other payloads wait while free space is below twice `storage.min_free_bytes`; that margin is 16 MiB to 1 GiB.

### Spare capacity

Catch-up must outrun the chain, but votes must not queue behind it. So each validator measures what its link has to spare.

- **Sending.** The sync lane starts at its minimum rate, and compares each connection's round trip with the shortest one to that peer.
  The difference is the time that packets spend in queues. While it is below 15 ms, the rate rises by half per round trip,
  or by a sixteenth once a queue was seen. While three quarters of the bytes wait longer, the rate falls by a quarter, but not below the minimum.
  A measurement expires after 30 s.
- **Minimum rate.** It is 4 MiB/s. Except in the leader, it is the rate of the last 32 blocks if that is higher. A link that can lead has that much to spare.
- **Ranges.** A peer gets one request at a time, so a range should last several round trips. It is sized for 500 ms, from 512 KiB to 4 MiB.
- **Backfill.** A validator that votes spaces its requests at 1.5 times the rate of the last second, and at least 4 MiB/s.

A TCP proxy between validators hides the queues, and a peer that forges acknowledgements can hide or feign them. Set
`upload_bytes_per_s` behind a proxy. Each key of `[catch_up]` in the [configuration](../docs/operators/node.md#configuration) replaces a measured rate by a fixed one.
Releases 0.2.0 to 0.4.0 wrote all six keys into each new file. A validator ignores that table unless a key was changed or deleted.

### Pruned history

Backfill stores only headers for blocks that the local prune policy excludes. It does the same where
f + 1 peers say that they pruned the payloads and every other connected peer lags or has failed twice
to supply them, or has been `Busy` for 30 s. Those blocks then read as pruned.

Backfill keeps requesting every pruned payload that the current policy retains and that is not in the archive, each peer from
its next available height, and again after 10 s per peer. A validator thus regains what a holder that was down has, what a
restored backup lacks, and what an earlier policy removed. Under `max_payload_bytes`, it fills only the newest gap, and leaves a quarter of
the limit free, at most 64 MiB. Such blocks count in `saltmarsh_sync_missing_blocks` only while a peer supplies some.
Clients get `history_unavailable` instead of `history_pruned` from the start until each connected peer has refused those payloads, and for 10 s after one has supplied some.

With an [archive](../docs/operators/archive.md), the prune policy excludes nothing: a payload stays missing until a peer
supplies it or the archive is found to have it. Peers serve archived blocks too.

### Lost history

A payload stays missing if no peer supplies it and at most f say that they pruned it, for example when
it is damaged everywhere. Once f + 1 peers have refused it, backfill stores its header and continues
after it, while it keeps requesting it. A refusal names the peer's next available height, or else skips at most one window of 1,024 blocks, and
that peer is asked from there on, also for headers. A claim therefore changes only what its own sender is asked for. A peer that has
refused every gap is asked again after 10 s.

### Forks

Every verified header is compared with the stored one of its height, and a difference
[stops the validator](../docs/operators/incidents.md#a-forked-chain). Before it installs a snapshot, it requests the header of its own tip, until f + 1 peers have failed to supply that.
A forked chain can also be shorter or have other
epochs. So once its height has not changed for 3 s, the validator requests one finalization every 3 s from
the peers that claim another height or epoch, in turn. After each failure it asks for an earlier epoch.

### Restarts

The certificates of a reversed chain still verify, so the [restart records](../docs/operators/recovery.md#restart-records) decide what counts ([R8](../docs/developers/protocol.md#recovery)).

- **Start.** Steps 3 and 4 wait until the validator has been connected to a quorum of its own epoch, or of the latest verified one.
- **Invalid data.** A header is invalid at a restart height if it is not the restart block, and above that height if its view is lower.
  Without a record, a finalization is invalid if a stored restart block has skipped its view.
- **Forks.** A differing header is a fork only if its sender proves, by a history path within 10 s, that its chain has the latest restart block. Otherwise it is invalid data.
- **Other incarnations.** The validator asks one such peer at a time for its records, each at most every 10 s. If they extend its own, it downloads the transitions from the last
  common epoch to that of the signers, and verifies the signatures. If that skips its own latest set, more than f of the signers' keys must be in that set. It then starts again.
  Such a peer is served nothing but the records and those transitions.

### Faulty peers

| Behavior | Result |
|---|---|
| Silent or slow | A peer gets one request at a time. After four median response times (250 ms to 2.5 s) another peer is asked too; for a certificate 2, 4, 8, then 16 more. That delay exceeds 500 ms only if more than f peers are slow. A download is repeated after two medians if most later ones have arrived, and otherwise only after 250 ms without any. A request fails after 10 s. |
| All slow, as on a slow link of its own | While 8 downloads are outstanding that no other has overtaken, it repeats only one per second without an answer. Each response that takes over 2.5 s shrinks the window. A peer that was slow itself is asked too only after twice its response time or twice the median, whichever is less. |
| Request or response lost | While its own height does not change, the validator repeats each unanswered request every 500 ms with the same ID, at most 32 times. The peer serves an ID once and answers later copies with `Unavailable`. That answer follows the response, so it cancels no slow download. |
| Refuses or truncates | It is ranked last for that kind of data, and not asked for 125 ms, doubling up to 2 s. Otherwise the fastest peers come first, then the nearest untried ones. |
| Fastest, then silent or refusing | A failed, refused or overdue request makes all peers count as untried for that kind of data, except in backfill. For 3 s, their order is random. Each further attempt thus reaches an honest peer with a probability of 1/2 or more, whatever f is. |
| Invalid data, malformed messages, or requests without waiting for responses | All its connections are refused for 8 s. |
| Unsolicited response | Dropped. Request IDs are random, so this includes responses from before a restart. |

After 3 s without progress the validator renews its target, and tries blocks and a snapshot together.
If at most f peers claim the target and another claims a height between the tip and the target, the new
target may be lower, and the peer that supplied the old one is asked last.

### Serving

A validator sends responses at its [measured rate](../docs/developers/catch-up.md#spare-capacity), to the peer that it answered least recently first. Each
response is also charged to the first of these accounts that is not exhausted. Their sizes are stated
for the whole network, and each of n validators enforces 1 / (n − 1) of them.

| Account | Network | Each of 151 validators, at 10,000 transfers/s |
|---|---|---|
| Credit of one requester | 32 MiB plus 3 times the latest snapshot and the blocks above it | 1.5 to 5 MB |
| Refill of that credit | 2 times the chain's growth | 6 KB/s |
| Guaranteed rate of one requester | 256 KiB/s | 1.7 KB/s |
| Rate shared by all requesters | 6 MiB/s, plus half the measured rate above 4 MiB/s | 42 to 450 KB/s |

- The sizes follow from the validator's own chain and link. Neither a peer's claim nor a stall raises them, and
  the credits of f + 1 honest validators cover one rejoin.
- Backfill, meaning a request for blocks that the peer does not say it lacks, is not charged to the
  credit, which therefore remains for catching up.
- Data that was already sent on a connection is sent again only so slowly that all peers' repetitions
  together stay below 1.5 MiB/s.
- A response costs at least 8 KiB, which bounds the CPU time.
- A request beyond the budget stays queued if an account refills within 2 s of its arrival. Otherwise it gets `Busy`,
  at most one per peer in 2 s, and the requester pauses that long.
- A requested snapshot is kept for another 30 s; at most three are held in this way.
- A removed validator, or a connection with a rotated-out key, gets nothing above the last block of
  its last epoch.

### Monitoring

During steps 2 to 4, `/health/ready` reports `catching_up` with the remaining blocks and chunks, and
a validator that has just started accepts no new batch until it is within one block of its peers.
Until it has been connected to a quorum, it downloads nothing, and the reason counts the connected validators. The
metrics are `saltmarsh_sync_blocks_behind`, `saltmarsh_sync_remaining_chunks` and, for step 5,
`saltmarsh_sync_missing_blocks`. If the last one does not fall, no connected peer has those blocks. The
warning `no connected peer supplies a missing block` names such a height, at most once a minute.

### Messages

A message is `type u8 || request_id u64 || variant u8 || fields`, in the canonical encoding of
`saltmarsh-types`. Type 0 is a request and type 1 a response. A response's items are byte strings.

| Request | Response |
|---|---|
| 0 `Finalization`: epoch, minimum height | 0 the latest finalization, or 1 the transition if the epoch has ended |
| 1 `CheckpointFinalization`: height | 0 the next permanent finalization |
| 2 `Range`: first, last and anchor height, `max_bytes u32`, `has_payloads u8` | 2 the history path of the last item, and a list of at most 4,096 executed blocks or headers |
| 3 `Manifest`: height | 3 the manifest |
| 4 `Chunk`: height, `index u32` | 4 the chunk |
| 5 `Restarts` | 9 the restart history |
| any | 5 `Unavailable`, 7 `Busy`; for a range also 6 `Pruned` and 8 `Missing`, each with the next available height |
