# Reversed certificates

[One incarnation per client](one-incarnation-per-client.md) has replaced the rules below. The age of a certificate is still their basis.

## Problem

The blocks that a restart with data loss reverses keep their valid certificates. Under protocol version 5, the SDK takes a feed from one server.
One faulty server, or one that missed the restart, could therefore supply reversed payments. A running feed also continued on the new chain without an error.

## Options

The request counts are calculated for 151 validators, not measured. A feed consumer may send 3 requests per second.

| When the client asks all validators for the [restart records](restart-record.md) | Cost | What it misses |
|---|---|---|
| Every 5 s | 30 requests per second and client | Nothing |
| Once, and after a gap in the views | 151 connections before a client's first payment | A client that was idle during the restart, and then reaches the faulty server |
| **When a certificate is old** | Nothing while blocks are recent | The first seconds after the reversed chain's end |

## Rule

A quorum has left the reversed chain, so its certificates age. `accept_finalization` is the one function that releases a certificate for a result.

1. A certificate is old if it is more than `block_interval_ms + max_clock_skew_ms` behind the local clock or the newest verified block. It then needs records
   that f + 1 validators stated in the last 5 s.
2. If a known record is at or below its height, a proof must link it to the restart block. Later timestamps need no further proof, because a restart block's
   timestamp exceeds those of the blocks that it reverses. If the restart block's header is pruned, only a recent certificate is accepted.
3. A feed remembers the client's newest certificate. If the next one is over 5 s later, one proof must show that it descends from the first.
   A later timestamp at a lower height needs no proof. After a timeout, the feed asks for the records, because a shorter chain does not answer it.

Rule 3 needs no record, so it also holds for a client of one follower. It also ends a feed that was still reading below the restart height.

Two readers skip rules 1 and 2. A poll that verifies the records must not wait for them. A reader of heights asks for them once, as described below.
The outbox's comparison of anchors checks the restart block itself.

## Costs elsewhere

- While finality has stopped and more than 2f validators are down, a client of all validators gets no proof. A pinned one does.
- A client whose clock is ahead by more than the bound of rule 1 asks all validators every 5 s.
- After each pause of over 5 s, a consumer requests one proof, and [the records](bugs/saved-cursor-skips-entries.md).

## What a review found

A server that replayed the reversed chain's latest certificate could block a new client. On real processes, the client confirmed height 129 while the chain was at 4.
Its balance, statement and feed requests then timed out. None returned reversed data. A reversed transition had the same effect, also on a client that knew the record.

Before an old certificate raises `min_height`, the client now asks all validators for the records. It continues without them after half of its read timeout, so that heights stay readable in an outage.
A client that knows a record refuses the transitions that it reverses. A new client can still [enter a reversed epoch](../docs/known-issues.md#clients-and-monitoring), and then returns nothing.

| Option for that case | Why it is not built |
|---|---|
| Ask for the records before following an old transition | Verifying a record polls the latest certificates for 2 s. During a stall, the request would use up that time, and a record of retired keys could then pass. |
| Leave the epoch when a record arrives | The endpoints and the dispatcher assume that epochs only advance. |
