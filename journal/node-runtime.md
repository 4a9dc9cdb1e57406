# What the API reads, and how it is woken

## One published snapshot

The first plan was for handlers to check `is_serving` and then read the ledger and the block store.
Reading the engine showed three races, so it was never built:

- A handler reads an old state during recovery, and recovery ends before it checks the flag.
- The block store is one step ahead of the ledger, so a proof could show a height that the next status
  does not.
- While a chain of blocks is applied, the ledger shows heights that have no finalization of their own.

The consensus thread now publishes the state and the window of recent finalizations together, between
steps, in a watch channel. The same channel wakes the requests that wait for a batch or a height. A
table of waiters by batch key would wake fewer tasks, but would need separate paths for expiry,
imports and snapshots. It was not measured; a waiter normally lives for one or two blocks.

Wake-ups per block on an idle network of four validators (development build, 10 s): consensus 15.7,
archive 1.8, sync 1.6, batch 0, API 0.

## Proofs

`examples/measure_api.rs`, 1,000 transfer proofs per second, single runs at a load average of 110 to
170 on 32 cores:

| Variant | p50, ms | p99, ms |
|---|---|---|
| Receipt tree cached (four runs) | 0.25 to 0.30 | 0.9 to 3.3 |
| 92% misses, 2 blocking threads (two runs) | 115, 53 | 205, 131 |
| 92% misses, 4 blocking threads | 43 | 152 |
| 92% misses, 2 blocking threads, vectorized SHA-256 | 2.4 | 40 |

The guess that more threads would clear the queue was wrong on a machine without idle cores, so the
default stays 2. The last row had the lightest load, so not all of its gain is due to the hashing. A
miss still costs 1.3 ms of CPU to read, decode and hash a whole block. Because that queue can grow,
acknowledgements of recent blocks and recent finalizations bypass the blocking pool.

Not tried: the ledger hashes every block's receipts and discards the tree, and the API builds it again
for the block's first acknowledgement with claims. Keeping it would shorten that acknowledgement.

## Transport keys at a rotation

The first version presented the key of the latest known validator set. It has two flaws. A peer that
missed the epoch's last finalization refuses the new key, although the rotated validator may be the only
one that holds that finalization. And a validator with an empty disk knows only the genesis, so it
presents a key that its peers retired. A validator cannot know a peer's epoch before connecting, so it
now alternates between the plausible keys in exactly those two situations.
