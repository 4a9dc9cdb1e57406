# The block path at 300,000 transfers per second

## Problem

A non-leader spent 20 µs per singly signed transfer and 1.5 µs per batched one, most of it on the consensus thread. The leader
verified and executed every batch twice, and that thread also waited for three WAL syncs per block. The targets are 8 and 0.7 µs in all,
and 3 µs per single on any one thread.

Clients could not offer such loads, so `cargo bench -p saltmarsh-bench --bench block_path` fills the leader's mempool directly. Its validators
are real processes. A batch's signature covers a constant, so the generator signs once per participant, and verification does its full work.

## Roofline

One single of 715 bytes at a non-leader, with four validators on Zen 4. These are estimates from the speeds of the primitives.

| Work | µs | Serial |
|---|---|---|
| Falcon verification | 1.3 | no |
| SHA-256 of the payload, of its own shard and of all shards: 3.5 times 715 bytes | 1.2 | the first two, each by itself |
| Receiving and sending three times the payload: AES-GCM and the kernel's copies | 1.2 | yes |
| Decoding, deduplication and execution | 0.6 | yes |
| Salts, receipt leaf and tree nodes | 0.3 | no |
| WAL and block store: 2.5 times the payload, with checksums | 0.7 | each on its own thread |
| Sum | 5.3 | |

A batched transfer has 42 bytes, which scale the byte costs and its share of a signature to 0.2 µs. Its four SHA-256 blocks for the receipts tree add 0.1 µs,
and two random accesses to the balances, each made twice, another 0.1 to 0.2 µs.

## The leader's execution

`build_block` keeps its result, and `validate_block` reuses it if the header and the payload are equal. The builder has checked that each
signature was verified with the parent's key. Operations and approvals are rare, so they are verified again.

A cache of verified batches was not built for the other validators. Each holds only its own clients' batches, 1/n of a block, and a lookup in the
cold mempool costs a good part of a verification.

## Parallel preparation

| Option | Result |
|---|---|
| Preparation as a separate task, with `Verdict::Pending` until it ends | Not built. It adds states to repair and to the timers, and the thread's remaining work is mostly the network either way. |
| Scoped threads for each block | Not built. Starting a thread costs more than waking one, and the caller would wait for threads that a busy machine has not yet scheduled. |
| Fork-join on a pool that includes the consensus thread | Chosen. The result equals the sequential one, so the simulator needs no threads. The consensus thread takes back any work that no worker has started. |

A participant's transfers execute while their signatures are still being verified, and nothing is stored until both have ended. Any other batch is verified
first, so a leader cannot make a validator run an operation in the authority's name, even speculatively. Blocks below 256 KiB use no worker.

## Overlapping WAL syncs

A step queues its records, and its effects wait in order until another thread has synced them. A step without records waits too, because it can repeat a vote.
Three cases still sync at once: recovery, the end of an epoch, and an import. Each changes what later steps may do, and none limits throughput.
After a sync ends, the next step only releases effects. Otherwise a durable vote would wait for the execution of the next block.

**Wrong guess: reporting each sync's duration as lateness keeps the timeouts right on a slow disk.** With that version in every simulation, two tests with
syncs of 800 ms never saw T rise, and three others changed their outcome with the timing. The node therefore overlaps only while its last sync took at most 100 ms.
A slow disk behaves as before. The scripted simulations wait for each sync, like that mode. Of the random ones, half overlap every sync, and a quarter switch between the modes.
