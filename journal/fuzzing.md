# Fuzzing

## Problem

Every decoder has a seeded property test, but those mutate blindly. They rarely pass a checksum or a
signature, so they miss the code that uses a decoded value.

## Targets

[`fuzz/`](../fuzz/README.md) has six libFuzzer targets, and each continues past the decoder. The WAL
target recomputes checksums, the batch target signs mutated content again, and the consensus target
starts from whole signed conversations.

## Run

Each target ran on one thread from its generated seeds, with AddressSanitizer, debug assertions and
overflow checks. The machine's load average was above 150 on 32 cores, so a target had only part of
a core. Edges are libFuzzer's count, and include libraries and fixture setup.

| Target | Seconds | Executions | Edges from the seeds | Edges at the end | Findings |
|---|---|---|---|---|---|
| `consensus` | 600 | 104,179 | 6,563 | 7,628 | 0 |
| `forward` | 600 | 591,507 | 6,873 | 7,337 | 0 |
| `sync` | 600 | 2,888,774 | 7,327 | 7,954 | 0 |
| `batch` | 600 | 421,535 | 4,616 | 5,276 | 0 |
| `proof` | 480 | 1,015,790 | 6,592 | 7,568 | 0 |
| `wal` | until the finding | 195,454 | 1,585 | 2,325 | 1 |
| `wal`, continued after the fix | 300 | 162,446 | | 2,363 | 0 |

Line coverage of all six corpora together, from `-C instrument-coverage`:

| Code | Lines covered |
|---|---|
| Primitive codec | 189 of 189 |
| Batches, operations and validator changes | 269 of 275 |
| Consensus messages | 64 of 76 |
| Forward messages | 39 of 45 |
| Sync messages | 82 of 87 |
| Proof claims, files, multiproofs, transitions and verification | 496 of 565 |
| WAL frames, format and recovery | 323 of 324 |
| The whole consensus crate | 1,878 of 2,135 |

At `3c94ede`, each target ran again for 420 s, without a finding:

| | `consensus` | `forward` | `sync` | `batch` | `proof` | `wal` |
|---|---|---|---|---|---|---|
| Executions | 76,483 | 1,048,750 | 3,862,685 | 858,260 | 2,092,812 | 339,428 |
| Edges at the end | 9,413 | 7,683 | 6,259 | 5,394 | 6,348 | 2,134 |

## Findings

- **A WAL manifest with file ID 2⁶⁴ − 1** overflowed the next ID: a panic with overflow checks, and a
  wrapped ID without. It needs a valid checksum, so disk damage is unlikely to produce it. Such a
  manifest now counts as damaged (`manifest_with_the_largest_file_id_marks_wal_lost`).
- **One false positive.** The proof target compares accepted receipts with a history that each process
  builds anew. A validator change contains randomized signatures, so its receipt differs between
  processes. That seed was replaced.

## Limits

- These are short runs. The consensus target is the slowest, because it signs and verifies with
  Falcon, and it was still finding new edges at the end.
- A mutation cannot produce a new signed vote, so the consensus target never reaches a view that it
  leads. `generated_messages_cause_no_panic_and_no_conflicting_vote` signs its generated votes, and the
  simulator's Byzantine validators sign theirs.
- The sync target calls the decoders and verifiers of a response directly, not through a
  `Synchronizer`. Transport frames, the handshake, HTTP, JSON and the block store are not fuzzed.
