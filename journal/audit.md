# Auditing a history

## Problem

An audit must check 1 million transfers/s. The ledger's `validate_block` takes 3.3 ms per 4,000
transfers and a state root 520 ms per 1,024 blocks, which gives a calculated 1.05 million/s on one
thread with 2 million accounts, and 0.48 million/s with 20 million.

## Design

Only execution is sequential, at 0.31 ms per block. Workers receive each block with its parent's
immutable state, and check signatures, receipts and header fields. At a checkpoint, execution
continues with the certified state root while a worker recomputes it. This measured 1.7-2.8 million
transfers/s with six workers on an overloaded machine, and 0.94 CPU seconds per million transfers.
Signatures use the library's verifier, not the validators' faster one, so that a bug in the latter
cannot hide in both.

Deferring checks means that a substituted payload can execute before a worker rejects it, and every
later state root then differs. Reporting those as invalid would accuse honest validators, so results
that depend on a corrupt block are discarded.

## Batches of one transfer

The goal is 300,000 transfers/s on eight cores, and the recorded rate was 96,000/s. We assumed that the
library's verifier had to go. That figure came from a one-second audit at a load average of 140. On 1.6
million transfers the unchanged code takes 19 to 24 µs of CPU each, and the rate follows the cores that
it gets:

| Workers | Load average on 32 cores | Transfers/s |
|---|---|---|
| 6 | about 55 | 201,000, 325,000, 326,000 |
| 7 | 59 | 227,000 to 238,000 |
| 8 | 68 to 84 | 60,000 to 196,000 |

The same history on eight pinned cores at real-time priority, in three runs each:

| Verifier | The other 24 cores | Transfers/s | CPU per transfer, µs |
|---|---|---|---|
| The library's | Idle | 383,000, 381,000, 321,000 | 20 to 24 |
| The library's | Oversubscribed | 272,000, 277,000, 272,000 | 28 |
| The validators', without LTO | Idle | 488,000, 479,000, 359,000 | 6 to 8 |

Three quarters of the profile are in the library. It meets the goal and is independent, so it stays the default, and
`--batch-verifier` selects the other. That audit keeps only three cores busy; the sequential replay is probably its limit.

A later check on 800,000 transfers and eight pinned cores, with start-up, gave 338,000, 300,000 and 349,000/s, and 365,000 to 415,000/s with
`--batch-verifier`. Beside other work, and built incrementally without LTO, both gave only 157,000 to 250,000/s. That build does not inline the
constant functions of the NTT, so the batch verifier took 28 µs instead of 7.

## Incremental audits

The saved result is a snapshot, the transition chain and a pin. It is taken at the last certified
checkpoint rather than at the tip, so a state root authenticates it and the existing snapshot code loads
it. The price is replaying up to 1,280 blocks twice. On an archive of 3,072 full blocks, a complete audit
took 15.5, 8.5 and 9.9 s, and one of the last 2,048 blocks 8.3, 6.0 and 7.1 s.

## The independent verifier

`tools/verify_proof.py` was written from the specification and the vectors' manifest, before reading
any Rust code. Its first run gave the expected verdict on all 150 vectors. The specification had left
five points to assumption, and now states them: the form of JSON numbers, the length of a transport
key, that a receipt's batch ID must be a UUIDv7, the number bases of a pin, and the message and signer
range of evidence.

## The whole command, on an oversubscribed machine

`cargo bench -p saltmarsh --bench audit -- BLOCK_COUNT BATCHES_PER_BLOCK` times the whole command on
a generated history with 2 million accounts. Ranges are over three runs on a shared 32-core AMD EPYC
virtual machine with a load average above 140 (55 for the second row), so threads did not have a core each.

| History | Arguments | `--threads 1` | `--threads 6` |
|---|---|---|---|
| 9.6 million transfers in batches of 40 | `2400 100` | 1.2-1.4 million transfers/s | 1.7-2.8 million/s |
| 1.6 million batches of one transfer | `400 4000` | 36,000-60,000 transfers/s | 201,000-326,000/s |
| Empty blocks | `20000 0` | 4,600-5,200 blocks/s | 12,000-14,000/s |

One further thread reads and executes the blocks. Signature verification limits batches of one: eight idle Xeon cores audit
300,000 to 383,000/s. `--batch-verifier` gives 359,000 to 488,000/s with 30% of the CPU time. It uses the validators' verifier
instead of the signature library, so it cannot reveal a defect of that code. The
first audit peaks at 70 MB; each thread that computes a state root holds a copy of the balances.
