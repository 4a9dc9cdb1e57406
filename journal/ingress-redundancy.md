# Getting past malicious ingress validators

This is the client of release 0.2.0, measured with the benchmark of commit aac3101.
[The dispatcher](client-dispatch.md) replaces it.

## Problem

With any 50 of 151 validators malicious, p99 must stay within 1,000 ms at 400 ms blocks and 700 ms at
50 ms, and the maximum within 3 s. Without faults it is about 670 and 330 ms. A dropped batch that is
sent again after a timeout takes both times, so fewer than 1% of the batches may need a timeout.
Remembering who failed is not enough with 200 clients: if each loses one batch, and those in flight,
that is already 2% of a minute's 15,000.

The previous client (`client-failover.md`) had three more weaknesses. Its timeout followed the mean
latency, which faulty validators could raise to 2.55 s. It tried the nearest validator next, which may be
faulty too. And the first validator to claim a height owned the download of its certificate.

## Method

```sh
cargo run --release -p saltmarsh-client --example failover_benchmark -- \
  --block-interval-ms 400 --fault drop --placement nearest --shard 0 --list-latencies   # shards 0 to 3
```

200 real clients, all in asia, send 250 batches/s for 60 s to 151 **mock** validators, and name a first
validator in their region. 50 validators turn faulty at 10 s: `busiest` are those named most often, and
`nearest` the clients' whole region plus 13 of the next. Time is virtual. The mock has no CPU time, no TCP slow
start and no slower consensus under attack, so the figures show the client's contribution alone. "Over"
is the share of batches above the target.

The first attempt ran in real time, on a machine with a load average of 67. It reported a fault-free p99 of
4.4 s and 8.8 requests per batch. That was useless as a latency, but showed the most that a client sends
when every batch is late.

## Designs

One run each, at 400 ms, with validators that drop batches:

| Design | Faulty | p99, ms | Maximum | Over | Requests per batch |
|---|---|---|---|---|---|
| Previous client | busiest | 1,466 | 7,571 | 27% | 1.3 |
| One copy; four more after a fixed timeout | busiest | 1,373 | 3,487 | 23% | 2.0 |
| Near validator, and a new random backup per batch | nearest | 1,374 | 2,258 | 15% | 3.5 |
| Near validator, and one backup that is kept | busiest | 680 | 1,430 | 0.19% | 3.1 |
| The same | nearest | 1,065 | 2,232 | 1.2% | 3.8 |
| **Near validator, and two backups that are kept** | nearest | 742 | 1,892 | 0.48% | 4.2 |

The gain comes from keeping the backups. Random ones fail a fixed share of all batches. Kept ones fail
only until the set has an honest member, which then protects every later batch, and the client never needs
to know which member that is. It could not know: a validator that drops a batch can still acknowledge it
after another has delivered it. For the same reason the winner of a hedge is not adopted.

A late batch may be the leader's fault, so it adds a backup or replaces only the oldest.

Not built: a copy that waits 340 ms is nearly free at 50 ms blocks, but by calculation leaves no margin once the
attack also slows consensus. Copies only after a first failure cost each client that failure, which is the 2% above.

## Results

Every run of the chosen design, before the rule for overload. A later change, to suspect and hedge less on a loaded network, is only in the
last run of each row that has several, and in the last two of the row with five.

| Interval | Fault | Faulty | p99, ms | Worst maximum | Worst share over | Requests per batch |
|---|---|---|---|---|---|---|
| 400 | None, previous client | | 678 | 683 | 0 | 1.0 |
| 400 | None | | 677 | 681 | 0 | 4.0 |
| 400 | Drop | busiest | 679, 678 | 1,411 | 0.13% | 4.0 |
| 400 | Drop | nearest | 743, 728, 742, 711, 738 | 2,249 | 0.35% | 4.1 |
| 400 | Drop and behave, 5 s each | nearest | 713, 694 | 2,050 | 0.33% | 4.1 |
| 400 | Delay by 400 ms | nearest | 734, 736 | 1,077 | 0.11% | 4.1 |
| 400 | Drop, and never acknowledge | nearest | 943, 870, 884 | 2,307 | 0.79% | 5.3 |
| 400 | Drop, and withhold certificates | nearest | 968, 942, 947 | 2,382 | 0.83% | 5.3 |
| 400 | False outcome; `overloaded`; silent; reset | nearest | 750; 836; 853; 801 | 1,586 | 0.12% | 4.5 to 7.1 |
| 50 | None, previous client | | 333 | 333 | 0 | 1.0 |
| 50 | Drop, previous client | busiest | 810 | 3,902 | 34% | 1.5 |
| 50 | None | | 330 | 362 | 0 | 4.0 |
| 50 | Drop | busiest | 367 | 682 | 0 | 4.0 |
| 50 | Drop | nearest | 396, 397 | 1,096 | 0.05% | 4.4 |
| 50 | Drop, and never acknowledge | nearest | 596 | 1,363 | 0.54% | 7.3 |
| 50 | Drop, and withhold certificates | nearest | 640, 673 | 1,192 | 0.88% | 7.3 |

The margin is small when a client's whole region withholds certificates, and TCP's slow start will use some
of it. The maximum is a probability, not a bound: a batch exceeds 3 s if its backups and both rounds of four
hedges are all faulty.

## Cost

A batch makes three requests, or four if the caller names a validator. By calculation, each extra copy adds
0.43 MB/s at the leader at 10,000 transfers/s, which is 3 KB/s sent per validator. At 10,000 single transfers/s
it would add 7 MB/s. A budget per client cannot bound a sum over 200 clients, so each derives the network's
payload rate from the headers that it verifies, and keeps the sum within 3 MB/s. Above that rate there are no
copies, and the targets do not hold under attack.

## Overload

The payload rate falls when validators lack CPU time, which would turn the copies on. So a client at first stopped
them while its hedges time out. The first version let one unlucky batch trigger that: with withheld certificates,
p99 was 1,361 ms and the maximum 27.6 s. Requiring 20 timeouts gave 934 and 956 ms, with a maximum of 2,337 ms, and
913 and 2,641 ms with withheld acknowledgements. The table above predates both versions.

Its gain is not shown. `single_transfers` with four validators and 200 clients was run in a debug build, on a machine with a
load average near 60, where the load generator itself was late by 0.4 to 1.2 s. At 5,000/s it had a p99 of 16.6 s
and 1.6 cancelled attempts per batch. At 10,000/s it had 3.0, and 62% of the batches stayed unanswered. Runs confined to one
or two cores collapsed alike with and without the rule; signing took 87% of the CPU time in the one that was profiled. The hedging budgets are per
client, so with 200 clients they bound little. [Earned budgets](client-overload.md) replace this rule.

## Certificates

Only the near validator attaches the certificate. Which acknowledgement needs it is unknown at submission, so
the validator remembers what it has sent to each session. A flag per request would repeat the certificate for
every batch of a block, and a stream of all certificates would send a small client those of blocks that it does not need.

Any acknowledging validator can be asked for it after a short delay. With one backup, a delay of 66 ms per
earlier source and at most three, withheld certificates gave a p99 of 949 ms at 50 ms blocks. Two backups, 36 ms,
at most two, and keeping the backup that supplied one gave 640 ms; these were not measured separately. Letting
all backups attach it gave 673 ms, and was dropped.

Fault-free, downloads per batch fell from 0.50 to 0 at 400 ms and from 0.80 to 0 at 50 ms, with the same
bytes received. The batch verifier reduced the time per certificate from 2 to 3 ms to 0.20 to 0.27 ms, both on a
loaded machine.
