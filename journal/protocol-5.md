# Protocol version 5

Version 5 is unreleased. Its rules and formats can still change, so only tests and benchmarks
execute it. New networks start with version 4.

## Who can execute it

A process supports versions 1 to 4 until it calls `ProtocolVersion::enable_unreleased_version`.
That function exists only with the feature `testing`. `saltmarsh-bench` and a few tests call it.
The `saltmarsh` program never does, so it does not propose, advertise or execute version 5.

| Option | Result |
|---|---|
| The Cargo feature alone | Rejected. `cargo build --workspace` unifies features, so that build of `saltmarsh` would support version 5. |
| A field of each configuration | Rejected. The ledger, the chain, the status and the handshake would all need it, until the freeze. |
| One value per process | Chosen. A test that needs an unsupported version uses 6 if another test of its binary enables 5. |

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

## What remains

- The outbox's error for outdated batches and `saltmarsh-witness` assume a window of 64 blocks.
- `tools/verify_proof.py` and `saltmarsh-witness` know neither the new formats nor blocks above
  4,000 receipts.
- `get_max_proof_bytes` assumes a receipt tree of depth 12. A block of 32,000 adds 96 bytes.
- `Parameters::list_values` omits the default limit. The summary of a proposal and the comparison in
  `devnet` pair values by index, so they must list it before users can change it.
- The random simulations and the censorship scenarios never use version 5. Neither the service rule
  nor the throughput of a large network was measured with a raised limit.
- The Rust decoder accepts 32,000 receipt claims for a block of any version, and the format states 4,000. No valid block before version 5 has more.
- The other planned rules: transfer fields, linked groups, account status, proven feeds and holds.
- The freeze: add test vectors and user documentation, raise `LATEST` and the storage's
  `DIRECTORY_VERSION`, and delete `enable_unreleased_version`.

## A wrong guess

Raising the decoders' limit seemed harmless, because validation checks the epoch's limit. Replay did not: it had relied on the decoder.
An audit or a catch-up thus accepted a certified version 4 block of 4,001 receipts. An independent check, by a model, found that.
`replay_rejects_a_block_above_max_block_transfers` now covers it.
