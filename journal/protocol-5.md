# Protocol version 5

Release 0.5.0 starts new networks with version 5. [The release](protocol-5-release.md) describes how it was tested before that, and how it was frozen.

## Larger blocks

`max_block_transfers` limits a block's receipts. Its range is 4,000 to 32,000, and its default is
4,000. A batch still has at most 4,000 transfers.

Every binary and JSON format omits the default, so earlier epochs keep their bytes. Another value
follows `max_accounts`, in genesis version 3, validator set version 3 and proposal version 4.
These versions reject the default, so each value has one encoding.

A proposal can raise the limit only if the current epoch already has version 5. Release 0.4.0 cannot
decode such a proposal, so it would disagree about the validity of a version 4 block. An upgrade
therefore takes two proposals.

| Limit | Where it applies |
|---|---|
| `MAX_TRANSFERS`, for a batch | Batch decoding, offers, the API's request size and transfer index |
| The epoch's `max_block_transfers` | Validation, the builder, the mempool's tests for a full block, a backlog and saturation, block pacing, the service rule's test for room, the benchmark's checker and padding |
| `MAX_BLOCK_TRANSFERS`, for decoders without an epoch | Stored and downloaded blocks, outcomes, receipt claims, a snapshot's references |
| 4,000 as a unit of scheduling | The selector's deficits, the required service rate, the mempool's default capacity of 160,000 transfers |

Receipt indexes and working set slots keep their 16 bits. A block has at most 64,000 accounts.

A workload selects the limit with `protocol_version = 5` and `max_block_transfers` in `[network]`.
One such run had four validator processes, a limit of 32,000 and 40,000 transfers/s for 14 s. Of its
87 blocks, 57 exceeded 4,000 receipts, and the largest had 10,160. A validator whose disk was wiped
rejoined in 1.6 s, and the history check passed. The simulator test finalizes a block of 32,000.

## The guard window

After a block of version 5, the window has the latest blocks that together have at most 1,048,576
log entries. The upgrade keeps the 64 blocks of version 4. The snapshot's encoding is unchanged, and
a restored ledger derives the index from it.

The window can have a million blocks, so no lookup may visit each one. An ordered map finds a
signer's first segment above the guard. Finding a reference had two options. Both were measured with
the workload above for 32 s, with a reference in each transfer, in a development build on a loaded
machine. Each option ran once, at the same time as the window of 64 blocks.

| Index from signer and reference to height | Consensus thread of a non-leader, per transfer | p99 acknowledgement | Peak memory |
|---|---|---|---|
| None, with 64 blocks | 0.91 and 1.06 µs | 455 and 413 ms | 110 and 108 MB |
| One persistent hash trie, rejected | 6.05 µs | 4,454 ms | 285 MB |
| One hash table per run of blocks, chosen | 1.05 µs | 457 ms | 118 MB |

Forks share the index, so each block must copy the trie nodes that it changes. A run is immutable
instead. Runs of similar sizes merge, up to 65,536 entries, and the first lookup builds a run's
table. A lookup visits only the runs above its guard. The workload has no guarded batches, so it
built no table, and the cost of guarded traffic is unmeasured.

## Transfer options

A transfer gains `deadline_ms`, `message_digest`, `original_reference` and `is_linked`. Its option byte
becomes flags, so a plain transfer keeps its bytes. It must also keep its speed, within 5%.

Validation reads each transfer of a block several times, so its size in memory matters. Both layouts
were built from one parent commit. The figures are `validate_block` of `benches/ledger.rs`, with 200
blocks of 4 batches of 1,000 transfers and 2,000,000 accounts. Each program ran 9 times, alternately,
on one core of a shared machine. The table has the median and the range, in ns per transfer.

| Layout | Size | Validation | Of which decoding |
|---|---|---|---|
| Before | 40 bytes | 320 (263 to 343) | 29 |
| Options behind one pointer, chosen | 48 bytes | 313 (258 to 343) | 33 |
| Options inline, rejected | 112 bytes | 340 (295 to 358) | 72 |

The inline layout differs only in the field of `SharedOptions`, so it has no commit. The pointer costs
`Transfer` and `Receipt` their `Copy`, and one allocation for each transfer with options. With a
deadline and a digest in every transfer, and half of them linked, validation took 448 ns instead of 360.

Version 5 takes 360 ns for plain transfers, both before and after this change. The 40 ns above
version 4 are thus not the options'. The larger guard window is the likely cause.

### Rules that the first specification lacked

| Case | Rule | Reason |
|---|---|---|
| A linked group of a suspended signer | Each transfer gets `participant_suspended`. | The check precedes execution, like the guard rules. |
| A search by `reference` | It never matches `original_reference`. That has its own filter, on the same index. | `find_payment` would take a return for the payment, and clients of release 0.4.0 would reject the page. |
| The size of a batch | Its transfers have at most 150,000 bytes. | Options allow 372,000. A participant's deficit stops at 320,000, so an overloaded leader would never select that batch. This was read from the code, not reproduced. |
| The version of an account record | That of the checkpoint block, not of the validator set in its snapshot. | Release 0.4.0 also computes the root of the last block of version 4. |
| A group of which only some references have a result | The outbox sends nothing, and reports `GroupConflict`. | Sending the rest would split the group. |
| `is_linked` in any other call of the outbox | It is refused. | It would join the next payment of the batch, which can be another caller's. |
| Options on an earlier network | The outbox fails only those calls. | The validator would refuse the whole shared batch. |

A failed group is undone in reverse order, so execution keeps no copy of the balances. The two
reference models save and restore balances instead.

## Account restrictions

Few accounts are closed or frozen, but every transfer must look up two. The table has pages of 4,096
accounts, which blocks share. An empty table costs nothing. These runs closed every 1,000th account.
Each row is the increase of the median over an empty table in the same series, in ns per transfer.

| Lookup | Validation | With a suspended participant |
|---|---|---|
| The page's entry, and a search for the payee's owner | 73 to 80 | 165 |
| A bitmap in each page, and a list of the suspended ranges | 75 | 83 |
| The same, after a pass that loads the bitmaps | 58 | not measured |
| One filter of 32 KB, and that list, chosen | 8 | 15 |

The wrong guess was that 16 times less data per page would help. The cost was one cache and TLB miss
per lookup, wherever the data is spread over 489 pages. The filter has one bit for all accounts that
are equal modulo 262,144. With 100,000 restricted accounts, about a third of the lookups would pass it.

A record of version 5 ends with `AccountExtension`. Further fields can follow there: up to 54 bytes,
a record's leaf hash needs one SHA-256 block.

## Checks

| Check | Scope | Result |
|---|---|---|
| `saltmarsh-sim --protocol-version 5` | 300 seeds with faults, upgrades and changes of the block limit | No violation; each new outcome occurs |
| `PROTOCOL_VERSION=5 tools/check_guarantees.sh` | 7 processes under kills and lost disks, 47,000 transfers, one run | The witness's replay agrees, with at least 400 of each new outcome |
| A stall of 75 s, with a timeout of 10 s | 4 processes | `deadline_passed`, and `payer_not_owned` for another bank's copy |

Porting the block limit to the Python verifier found a bug. A transition chain with a raised limit was
written but could not be decoded, because nothing marked that the limit follows.

## What remains

Every planned rule is built, [holds](holds.md) included. None of these gaps needs a change of format.

- A feed has no index, so a gap in an old one is searched block by block.
- The proof of an expired hold has all of its participant's receipts up to the deadline. Its size grows with that traffic, and it reveals them.
- Plain transfers lose about 10% while their owner has one hold that exceeds most of its balances.
- Payment files and CSV statements have no columns for the options. A statement's row of an accepted hold names the payee's owner as its signer.
- The simulator checks both roots only by executing and replaying blocks.
- The benchmark's traffic has holds that expire, but no resolution and no other option. Its batches follow from the seed, and a resolution needs a cursor.
- The censorship tests use version 3. Neither the service rule nor the throughput of a large network was measured with a raised limit.
- The decoders accept 32,000 receipt claims for a block of any version. No valid block before version 5 has more than 4,000.

## A wrong guess

Raising the decoders' limit seemed harmless, because validation checks the epoch's limit. Replay did not: it had relied on the decoder.
An audit or a catch-up thus accepted a certified version 4 block of 4,001 receipts. An independent check, by a model, found that.
`replay_rejects_a_block_above_max_block_transfers` now covers it.
