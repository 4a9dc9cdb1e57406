# A thread for the consensus lane

## Problem

With 151 validators at 25,000 singles/s, a voter's consensus thread used 45% of a core. Machines with 50% steal time had no more than that to give, and fell behind.
The same thread limited four validators to about 125,000 singles/s. In profiles, over half of its time is the transport: 600 messages per block, each with
a system call, TLS and cold memory. A fifth was in the allocator and in copies, and page clearing was the top symbol of the kernel.

## Where finality takes its time

In a run on 151 machines, the leader was in Europe. Times are from the proposal, in ms.

| | 2,500 singles/s | 25,000 singles/s |
|---|---|---|
| The leader's own vote, median | 12 | 14 |
| Votes of the four regions, median | 23; 64; 93; 134 | 32; 67; 97; 137 |
| The same, 90th percentile | 51; 93; 121; 161 | 92; 109; 191; 242 |
| Finality, median | 223 | 297 |

The typical validator votes as early under load as without it. But a quorum needs 101 of the 114 validators of three regions, twice, so it waits for the
90th percentile. The median connection was never limited by its receive window. So the aim is less work on the thread that votes, on slow machines.

## Options

| Option | Result |
|---|---|
| Execution on another thread, with `Verdict::Pending` until it ends | Not built. Finalization would write balances that a running execution reads. By calculation, a vote waits 1 ms on average for a block of 12 ms, and 11 ms on a machine that is three times slower. |
| A transport thread at all times | Not built. It adds two wake-ups to each hop, also under `reference`, where the consensus thread is 8% busy. |
| **A transport thread while blocks are large** | Chosen. The consensus thread hands the lane over after a block of 256 KiB, and takes it back after 16 smaller ones. The state machine and the simulator are unchanged. |
| Shards from the voters that vote earliest, instead of the nearest | Not built. Replaying the run's vote times in a model gave a median of 288 ms for today's rule, against 300 measured. It gave 276 for this one, and 274 with every shard. |

Messages are still released by the consensus thread after their WAL sync, so D1 is unchanged. The transport thread writes all queued messages of a peer together,
so a validator that is behind sends fewer packets. A vote with its shard is now encoded once, instead of once per subscriber.

Three properties of the single thread needed rules of their own:

- A blocked validator must look silent. The thread stops polling once 16 MiB of events wait, or one is 250 ms old.
- A message for a closed connection must not reach its successor. A new connection takes messages only after the consensus thread has seen its event.
- An epoch's last votes must leave before their recipients' keys are retired. The consensus thread recalls the lane first.

The thread also reads while the consensus thread is late with its grants. With a trace log, five of seven starved validators then throttled honest peers,
up to 85 times in 9 s. Each time resets that peer's receive buffer. So a validator for which over a third of the peers wait now keeps their buffers.
The gain of that is not measured.

## Results

S10 with 200,000 singles/s offered for 4 s, on a quiet machine, one run each. Both waited over 10 s for the host's CPUs, and both have jemalloc.

| | Carried/s | A voter's consensus thread, µs per single | Its transport thread | The leader's two threads |
|---|---|---|---|---|
| One thread | 124,000 | 8.0 | | 8.6 |
| Two threads | 162,000 | 4.2 | 2.4 | 3.5; 2.5 |

The limit is then the leader's batch thread, at 5.1 µs.

The next run on 151 machines also had jemalloc, and 10 instead of 17 blocks per second. The median validator's consensus thread then computed for 22% of the time
instead of 35%, and its transport thread for about 15%. The median block got 90% of its votes after 121 instead of 151 ms, and was final after 256 instead of 277.
Two validators with 38 and 53% steal time were last in 95% of the blocks, and one of them stayed in catch-up.

Large messages are now also copied once less in each direction. That gain was not measured.

## Not kept

A shared machine with a load average of 95 to 160, in alternating runs.

- **Fewer block workers.** They wait for a core far longer than they compute, so a descheduled one seemed to delay each block. It is the other way round:

  | Workers | 25,000 singles/s: median finality, ms | A voter's µs per single | Saturated with batches: transfers/s |
  |---|---|---|---|
  | 0 | 51; 38; 118 | 13.0; 13.6; 12.0 | 555,000; 277,000; 427,000 |
  | 1 | 41; 35; 31 | 14.2; 13.4; 12.8 | |
  | 3 | 44; 31; 29 | 14.4; 13.3; 14.4 | 555,000; 459,000; 437,000 |

- **Encoding in stripes on the workers,** like decoding. A block of 1.8 MB for 151 validators took 2.7 and 3.7 ms instead of 3.3 and 3.9, and small blocks were slower.
- **No signature checks for a block that is already final.** Not built. It saves a third of a block's work only at a validator that no quorum needs.

## The allocator

jemalloc keeps freed pages for 10 s, and frees another thread's allocations without a lock. [An earlier run](peak-latency.md#real-processes) of S4 had 4.2 instead of 5.8 µs per
transfer with it. The following are from a shared machine with a load average of 70 to 100.

| | The system's allocator | jemalloc | jemalloc with huge pages |
|---|---|---|---|
| Block path, 25,000 singles/s: the leader's µs per single | 16.6; 17.6 | 13.9; 15.4 | |
| A voter's | 15.3; 15.5 | 14.7; 15.7 | |
| 50,000 singles/s: a voter's µs; RSS in MB | | 12.9; 12.8; 395 | 13.5; 12.7; 440 |
| `reference` for 15 s, 7 validators: RSS in MB | 102 | 117 | |

So it helps the leader, whose batches change threads, and huge pages gain nothing. Page clearing remains while the block cache fills.
