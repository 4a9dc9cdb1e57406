# Censorship detection and forwarding to a stable leader

[One service rule](service-rule.md) has replaced these rules.

## Problem

With rotation, a censor cost a batch one block. A stable leader can omit it for up to a minute, and
receives the whole network's load. One honest validator's false report, with f faulty nullify votes,
replaces a leader, so the evidence must be exact even against faulty peers and colluding participants.
The runs here are `saltmarsh-sim scenario`
with 31 validators on 100 Mbit/s links, one run per value.

## Designs rejected without building them

- **Send the leader only the key, and let it fetch the batch.** A leader that asks a few peers leaves the
  others' timers running, and one that may restart a timer gains a block. A demand therefore carries the
  batch, under a byte rate. The cost is up to 12 KiB/s from each validator for each size class.
- **Report an own batch 700 ms after forwarding it.** An honest leader can lack it: faulty peers can fill
  its queue, and a participant can send it a larger batch with the same key first. The ingress validator
  demands the batch instead, and reports at the next block. The rule for late batches, below, closed both cases.
- **Excuse a full block if nobody has more than 1/16 and one batch.** One colluding batch of 4,000
  transfers would excuse every block. The max-min test has no such case, except in every eighth view,
  without which a faulty peer could starve a batch of that size.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Own batches shared the demand rate of 12 KiB/s | A leader that included only demanded batches starved the busiest validators: p99 4.2 and 11.3 s | Their own rate of 64 KiB/s: 1.4 and 1.3 s |
| Any demand switched the builder to max-min order | False complaints starved large batches: p99 9.1 and 12.4 s | Demanded batches go first if they leave a quarter free: 5.6 and 6.2 s |
| Demands did not count toward a full block | The same | They also enter the queue: 0.73 and 0.93 s |
| Demanded batches went first under contention too | At 80,000 transfers/s, 10 blocks/s and a p50 of 6 to 8 s | Max-min order under contention: 12 blocks/s and 2 s. The cause was not isolated; larger payloads probably let the window of L6 grow |
| One report per term | With 7 validators, a censor that led twice in a row kept its second term: p99 25 s. Probably the block was executed before the term was entered | Every block is reported: 1.2 s |
| A fixed 100 ms for a demand | At 80,000 and 150,000 transfers/s a demand waited 150 ms in link queues; 3 and 4 false reports | Up to 250 ms more as the chain's rate rises: none |
| Half of a contended block went to the oldest batches; a batch's class was fixed on arrival; usage halved every 64 blocks | Small participants' p99 with 10,000 single-transfer batches/s: 2.6 s | An eighth, and classes updated per block: 1.6 s. With 256 blocks too: 1.4 s |
| A share of 1.5 times the mean | Small participants' p99 rose from 4.1 to 5.7 s at 150,000 transfers/s | Reverted |

## A leader that holds its blocks

The benchmark's `slow_leader` built each block right after its previous proposal and held it for an
interval. Every complained batch was in the next block, so no demand failed. With 50 of 151 such
validators on a WAN, p99 was 2,933 ms in one run and 1,769 ms in another, and no term ended.

Two causes added to the held interval. Such a leader carries barely 10,000 transfers/s, so a backlog
never drained. And under contention a single demand switched the builder to max-min order, which takes every
smaller batch first, so the large batches absorbed the whole backlog. In one faulty term with 31 validators,
the median of most blocks stayed near 0.7 s while the maximum rose from 1.2 to 3.0 s. Demanded batches now
go first under contention too. Once the payload window could grow, that no longer cost throughput:
17.6 blocks/s against 17.7 at 150,000 transfers/s.

Validators now report two omissions of their own forwarded batches. Each way to make an honest leader
cause one is closed at the leader:

| Colluders could | The leader now |
|---|---|
| Fill its queue, or exhaust an honest peer's verification limit | Keeps what each peer forwards within 64 KiB/s as a demand |
| Send it a larger batch with the same key, before or after | Keeps the forwarded one as a demand |
| Displace waiting batches from a full block with false submission times | Proposes the next block at once. A full block counts only if that does not happen |

| `slow_leader`, one run per value | p99, 31 validators, emulated | p99, 151 validators, WAN |
|---|---|---|
| Holds for an interval, before the rule | 2,260 ms | 1,769 ms |
| Holds for an interval | | 1,265 ms; three faulty terms ended, no honest one |
| Holds for 150 ms, which leaves no time to send the block | 1,491 ms; reported | |
| Holds for 100 ms, just within the rule | 893 ms | 881 and 859 ms; faulty leaders had 74 and 61% of the time |

## Limits

- A leader may delay every batch by about 150 ms, and each validator's batches by one block every 1.5 s.
  A validator that forwards fewer than two batches in that time, or over 64 KiB/s, has only its demands.
- A leader that pads its blocks beyond 256 KiB looks saturated (L6). Only demands bind it, so it can
  still delay every batch by one block.
- Two lost packets can look like two omissions. With f validators down, four runs of a minute had three
  such reports at 1% loss and none at 0.1%. Each can end a term.
- A small participant's burst above the mean usage waits or is refused until the mean catches up. That
  sets its p99 under heavy overload: 1.6 s at twice the capacity.
- Faulty validators can have batches of colluding participants demanded, which bypasses admission
  control up to the demand rate. Such batches can take 3/4 of a contended block.
- Before the first blocks of a load, pacing bounds each validator's rate but not their sum.
