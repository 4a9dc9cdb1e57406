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

## Smaller changes

These follow profiles on a shared machine with a load average of 50 to 100. A share is of all samples before the change. No gain was measured by itself.

| Change | Share before |
|---|---|
| The guard window finds a signer's first segment in each run's lazy table, not in one persistent tree | 7% with batches; about 1% remains |
| A Bloom filter precedes the search in the speculative balances | 5.5% with batches, including the loads of the final balances; 3.6% after |
| The balances use huge pages, which gained nothing with 2 million accounts | 5.1% in `finalize_block` with 25 million; 2.9% after |
| Fewer than ten shards are hashed in pairs with SHA-NI | 8.0% with singles, including the payload's digest; 7.1% after |
| The WAL shares the payload, and frames it in pieces of 256 KiB | Its thread took 1.2 µs per single, and 0.9 after |
| Interpolation reads known shards in place, a batch's salt key is derived once, and a worker frees final batches | About 1% each at a voter; 9% in frees at the leader |

## Results

Four validators on a quiet machine of 32 cores without AVX-512, before blocks had feed entries. Three runs of 3 s each.
CPU times are per transfer and include votes, the transport, the block store and the indexes.

| Load | Carried/s | Voter, all threads, µs | Voter's consensus thread | Leader's consensus thread |
|---|---|---|---|---|
| 300,000 singles/s, under `perf` | 92,000; 155,000; 154,000 | 19.6; 11.9; 13.4 | 12.7; 5.4; 6.3 | 7.8; 5.7; 5.8 |
| 750,000/s in batches of 40, 25 million accounts | all | 1.49; 1.40 | 0.87; 0.82 | 0.63; 0.69; 0.62 |

In the first batched run, the printed voter finalized almost nothing in its measured time. That or an error happened in six of ten batched runs, probably because it
had started late and caught up. The benchmark now waits until all validators vote.

One run per variant on the shared machine, with 2 million transfers/s offered in batches of 40. Two runs of the complete version carried 760,000 and 1,024,000/s, so
only large differences mean anything.

| Variant | Carried/s | Leader's consensus thread, µs | Leader, all threads | Voter, all threads |
|---|---|---|---|---|
| Complete | 760,000 | 0.73 | 1.36 | 1.15 |
| Complete, syncs 1 ms longer | 1,024,000 | 0.68 | 1.33 | 1.09 |
| Steps wait for those longer syncs | 680,000 | 0.70 | 1.28 | 1.11 |
| The leader executes twice | 680,000 | 1.05 | 1.92 | 1.23 |
| No workers | 1,064,000 | 0.88 | 1.04 | 0.93 |

Feed entries came later, and add a second tree. With them, on the shared machine at a load average of 85, a voter took 1.5 to 2.3 µs per batched transfer, and
four validators carried 310,000 to 530,000/s. The quiet machine was not measured again.

Workers cost 10 to 30% more CPU time in all, in wake-ups and in cache lines that move between cores. With singles they cut a voter's consensus thread from 8.7 to
6.1 µs, and the leader's from 11.8 to 8.8. On a machine without idle cores they gain no throughput.

## Not kept

| Attempt | Result |
|---|---|
| mimalloc | On the quiet machine: 110,000 to 172,000 singles/s, the leader's CPU time 10 to 30% lower, a voter's within the noise, and 15 to 20% more memory. It costs 5% with [151 validators](consensus-thread.md#cache-misses). |
| 32,000 transfers per block | 1.31 and 1.40 µs at a voter, with mimalloc. Blocks on loopback stayed below 16,000, so this shows no gain. The WAN was not measured. 12 MiB hold only 17,600 singles. |
| No shard in the notarize vote for the block's proposer | The leader once finalized 400 ms after its voters, because it reads 64 KiB per peer between two steps. A later comparison showed neither that lag nor a gain: 59,000 against 73,000 singles/s. |
| A cheaper `payload_digest` in protocol version 5 | Not built. It is 0.45 µs per single, runs on a worker, and would change every verifier. |
| Writing the payload only once | Not built. The WAL and archive threads together take 1.0 µs per single, and neither was the limit. |

## Open

The targets are missed: the quiet machine shows 12 µs per single and 1.4 µs per batched transfer, and carries half of 300,000 singles/s.

- A voter's consensus thread spends about half of its time in the transport: the kernel, AES-GCM, and copies in framing and TLS. That needs its own threads.
- The leader's has the mempool too, at a fifth of its time, mostly in cache misses on batches that other threads allocated.
- The runs are short, so memory still grows, and up to an eighth of the leader's thread clears new pages.
