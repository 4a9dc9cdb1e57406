# Releasing protocol version 5

## Before the release

While its formats could change, only tests and benchmarks could execute version 5. A function behind the feature `testing` raised the supported range of one process.
Development builds also read an environment variable, for tests that start validators. Both are deleted.

| Option | Result |
|---|---|
| The Cargo feature alone | Rejected. `cargo build --workspace` unifies features, so that build of `saltmarsh` would support version 5. |
| A field of each configuration | Rejected. The ledger, the chain, the status and the handshake would all need it, until the release. |
| A second program, as an example target | Rejected. `cargo test --test cli` does not rebuild examples, so tests could run an outdated one. |
| One value per process | Chosen. |

## The directory's version

The marker must keep release 0.4.0 from a directory that it would misread.

| Option | Result |
|---|---|
| Raise it at the first start, as releases 0.3.0 and 0.4.0 did | Rejected. An operator could not go back during a rolling upgrade, although nothing unreadable is stored yet. |
| Raise it with the first block of version 5, or a restart record | Chosen. The commit that names such a block has the new version. |

The WAL's manifest keeps version 4. Release 0.4.0 decodes the WAL before its first write, and refuses a header of version 3 there.
The price is that nothing new may be stored under protocol version 4, unless 0.4.0 ignores it. `tools/check_upgrade.sh` therefore returns one validator to that release under load.

## What the change of the default broke

Of about 1,700 tests, 28 failed with version 5 as the default.

- 27 stated a version number, or tested a rule of version 4 or the upgrade on a default network. They now name their version.
  Two of them were expected failures that version 5 fixes: an outbox that lags by 64 blocks can pay. Each now runs under both versions.
- One archive test timed out once on a loaded machine, and passed when repeated. The likely cause is in the test: it restarted the validators to seal a block that one of them could still lack.
  It now waits for all of them. That cause was not confirmed.

## A range above the message limit

A catch-up range ended with the block that reached its size, which is at most 4 MiB. A payload has up to 12 MiB, and the transport's limit is 16 MiB.
The test of that sum used the smallest range size, and no entry values. Real blocks gave a response of 16,893,148 bytes, which the transport drops. Each peer would have sent the same one.

A range now ends before it exceeds 15 MiB. The largest block has 14.1 MiB, so such a range is never short enough to count against its sender.

## Test vectors

The earlier generator states each outcome by hand. Entries would then be invented too, and a statement's balances would mean nothing. So a real ledger executes the chain of the version 5 vectors,
and the directory has all its blocks. Three implementations check them:

| Implementation | Checks |
|---|---|
| The workspace | Every verdict, expiry and message. The ledger executes the blocks again, with the same bytes. |
| `tools/verify_proof.py` | The same verdicts, values, expiries and messages |
| The witness | The verdicts under a single validator set. Its model reproduces every outcome, both roots and the entry values. |

A release's data directories become fixtures after that release, from its real program, so version 5 has none yet.
