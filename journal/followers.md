# Followers

## Problem

Only a validator could serve the chain, and an audit of the archive first covered a payment after 826 s. A follower must be at most 1 s behind
25,000 single transfers per second, and return within 15 s after 30 s down. It must not delay votes, and a stale one must state nothing false.

## Roofline

That load is about 19 MB/s of blocks. A block needs half a round trip, 15 ms on a link of 1 Gbit/s, one flush and its execution.
Followers verify no participant's signature, because the certificate covers the block.
To regain 30 s within 15 s, a follower needs three times the chain's rate: 57 MB/s. With 13 validators, a source already sends about 50 of its 125 MB/s.

## Where followers connect

Only the second option was built.

| Option | Result |
|---|---|
| As further peers of the validators' transport | Rejected. Their pings and handshakes would pass through the consensus thread, and they would share the pacer and the read budget of validators. |
| A second transport, with its own port and threads | Chosen. The only change to the transport is a peer that is never dialed. |
| The HTTP API | Rejected. Catch-up, its hedging and the exchange of restart records would exist twice. |

Both sides use a `replication.key`. With a validator's transport key, a follower that missed two rotations would be locked out, and a follower as a source would need a second rule.
IDs are 31 bits of the key's hash, so no operator assigns them.

## How new blocks arrive

Catch-up alone needs a claim, a round trip for a certificate and one for blocks, and starts the next round only afterwards. Its imports also end below
the certificate, where a node must serve nothing (D2). So the source sends each block with its finalization, as consensus does for a validator, and catch-up keeps its own job.
The subscription reuses `read_range` and `verify_response`.

Claims of sources cannot be verified, so they never displace a source. Only the follower's own progress does.

## When it serves

A validator learns of a restart with data loss from a quorum of peers. A follower may have one source, which may lie. Options:

| Option | Result |
|---|---|
| Trust the source's incarnation | Rejected. A survivor of the reversed chain would be believed forever. |
| Require a quorum of sources | Rejected. That is 101 operators. |
| Serve only while the latest certified block is recent | Chosen. It needs no trust, because the reversed chain has ended. The cost: no reads while the network is stalled. |

Both clocks are needed. The time since the import alone lets a source feed old blocks slowly. The timestamp alone fails while block time is ahead.
Two cases remain: a faulty source together with a reversed chain whose timestamps are ahead of the follower's clock, and a restart that is complete within the timeout.

An expiry needs no further rule. It follows from the blocks up to a timestamp, so it is true on the current chain however old the tip is.

## Failures and wrong guesses

- At first, a follower served again as soon as any source reconnected within the timeout. The test of a fork showed it answering from the old chain while its source had the other one. Losing all sources now ends the permission.
- A source's rate starts at 1 MiB/s and took 1.2 s to reach 18 MB/s. A follower that had just started judged each source as late after 1 s, moved to the next cold one, and then fell back to catch-up. A new source now gets 2.5 s, and catch-up waits for 3 s.
- On a shared machine with 34 to 44% steal time, the emulator delayed packets by 40 to 86 ms at the 99th percentile. The pacer took that for a full link and fell to 1 MiB/s, so followers were 2 to 26 s behind. Those runs are void, but show the priority: followers yield first.
