# Floods without an offense

## Problem

Only offenses (C7) were stopped. The lanes read 256 or 512 KiB/s from each peer and 24 MiB/s more from all, and the
sync lane 48 MiB/s of unsolicited responses. The benchmark's `byte_flood` uses that against the leader and two other
validators, and withholds its votes. It stopped finality for as long as it lasted.

All runs use `attack.toml --wan` with 200,000 accounts, a third of the validators faulty, and 15 to 25 s of load. The machine
was shared, at a load average of 20 to 100 unless stated. Each figure is one run, in ms. Drops are packets at full links.

| Validators | Case | p99 | Longest gap | Failed terms | Drops |
|---|---|---|---|---|---|
| 31 | `withhold_votes` | 939 | 552 | 0 | 0 |
| 31 | `byte_flood`, before | 29,484 | 18,056 | 16 | 112,138 |
| 31 | after | 900; 905 | 711; 715 | 0 | 0 |
| 61 | `withhold_votes` | 869 | 711 | 0 | 0 |
| 61 | `byte_flood`, before | 24,746 | 18,202 | 12 | 133,013 |
| 61 | after | 857; **20,803** | 811; **4,447** | 0; 20 | 122; 4,658 |

In the bad run the first leader was faulty. Its failure left a backlog, and each successor received that and a new burst together.
"After" is the first design, which [one bucket per lane](#second-design-one-bucket-per-lane) replaced.

## First design: equal shares

Each row adds to the previous one. 31 validators unless stated.

| Change | p99 | Gap | Drops | Finding |
|---|---|---|---|---|
| Grants, and shares of 13 MiB/s with bursts of 25 MiB in total | 29,111 | 10,835 | 74,138 | Reading slowly is not enough: the kernel grew single receive buffers to 14 MB, and one validator held 44 MB unread. |
| A buffer of 32 KiB once a peer is throttled | 29,687 | 8,925 | 36,226 | The steady state is bounded, but the bursts fill each new leader's link for 2 s. |
| Shares of 6.5 MiB/s with bursts of 5.5 MiB; the least borrower goes first | 15,194 | 3,647 | 3,368 | A new leader throttled honest peers that sent duplicates of a backlog. |
| The batch lane's shares equal the relay's | 4,625; 8,382 | 2,089; 2,487 | 2,300; 9,234 | |
| Shared rates of 256 KiB/s | 1,707; 18,711 | 1,291; 4,316 | 2,352; 7,096 | With 2 Gbit/s links no honest leader failed, so the link is the cause. |
| Grants at the own vote instead of the finalization, 61 validators | 30,784 | 8,893 | 35,959 | The buffers grow during the burst, before any throttling. |
| Every buffer fixed at 64 KiB, 46 validators | 838; 2,126 | 709; 1,911 | 0 | The best result, but it limits an honest peer to 64 KiB per round trip. The second run had a faulty first leader. |
| The kernel's tuning after a large grant, 46 | 16,957 | 3,960 | 2,059 | One full block unlocks the buffers of all peers. |
| Buffers in proportion to the grants, 46, faulty first leader | 6,668; 13,042 | 4,095; 2,288 | 685; 2,103 | Chosen. With 61: p99 5,241 and 17,943. |
| Twice the consensus burst, and the backlog rule | see above | | | With 151 validators and no flood, at a load average of 140 to 180, many validators had throttled honest peers. Two still did, for about 2 s. |

Without the initial window of 384 KiB alone, drops stayed at 12,159 (46 validators, load average 259).

Rejected by calculation:

- **Refunding each stored vote.** A faulty peer can store a vote and a proposal with shards of 82 KB in every view: 20 MB/s for 50.
  A grant follows the size of the real block instead.
- **Letting every peer send as much as the (f + 1)-th highest.** One honest repair response would then earn all faulty peers its size.
- **A grant of a transition's size for each finalization request.** During a stall, false claims would earn 12 MB/s and sustain it.

### Honest traffic

| Workload, emulated WAN | p99 before | p99 after |
|---|---|---|
| `reference`, 31 validators, 60,000 transfers/s | 617 | 497 |
| `single_transfers`, 31 validators, 3,000 transfers/s | 780 | 773 |
| `outage`, 31 validators, with the leader | 929 | 867 |
| `reference`, 31 validators † | 759; 761 | 764; 686 |
| 4 validators, 50,000 transfers/s in batches of 900 † | 830 | 780 |
| `rejoin`, 31 validators: time until voting † | 20.8 s | 20.1 s |
| The same with 16, on loopback † | 7.0 s | 6.8 s |

† Before the last attempt, which only loosens limits. No peer was throttled in the first three. The gains are within the
variation between runs. 151 validators overload this machine with either version (p99 17.3 and 18.0 s with `withhold_votes`).

## Floods with an offense

61 validators, 50 s of `request_flood`, per honest validator. p99 was 848 ms before and 834 after. With `junk_signatures` it was 867 and 875.

| Change | Result |
|---|---|
| A shared repair burst of 192 KiB instead of 768 | Repair responses fell from 18.8 to 13.5 KB per block, but one peer could exhaust it in a network of four. |
| 384 KiB, and at least one peer's burst | 17.0 KB per block. Chosen. |
| Remembering sync responses across a suspension | Sync responses: 42.7 KB per block before, 43.7 after. Removed. |
| No credit for a peer that has advertised no height | 39.3 KB per block, which is within the variation. Kept, as it is one condition. |

Both sync changes rested on a wrong guess. A trace of the accounts showed that 3.9 of 6.3 MB were the returning validators'
real catch-up, paid by their credit. The flood got 2.2 MB, all from the shared rate. Both are the bounds of
[the serving budget](serving-budget.md), and a server cannot lower the first without slowing an honest validator that is as far behind.

A shorter request quota needed [a change of the sender](repair-requests.md#the-onset-of-request_flood).

## Second design: one bucket per lane

Runs have 61 validators, a faulty first leader and 20 s of load, with the flood from 5 s. "Before" is 3c94ede.

`ss` sampled every socket during a collapse. In its first 0.7 s under the flood, a new leader received from faulty peers 3.6 MB on the
consensus lane, 4.0 MB on the batch lane and 0.8 MB on the sync lane. Within 2 s, honest peers sent it 3.8 MB of batches for a backlog of about 1 MB.
The link's FIFO queue thus scheduled the saved shares and grants of all faulty peers. One bucket moves that queue to their sockets.

| Attempt | p99 | Finding |
|---|---|---|
| One bucket, expiring grants, refunds for new and requested batches, delayed offers of witnesses | 25,670; 1,956; 2,055; 1,829; 17,520 | Honest peers waited on the batch lane. They sent 2 to 4 unrequested copies per late batch, mostly from one region, which suggests clients' resubmissions. |
| No refunds; a new batch earns a grant for two duplicates | 21,147; 26,138; 26,265 | At a load average of 110 to 260, and the last two without a drop: a lack of CPU time collapses this workload too. |
| A read takes 1/32 of the spare tokens; witnesses offer their oldest batch at once † | 2,067; 2,273; 4,223 | The first flooders had emptied the bucket, and a censor's successor escaped a verdict at its first block. |
| A consensus burst of 1 MiB instead of 512 KiB † | 1,123; 1,789; 3,744 | Chosen. With `single_transfers`, three distant validators had throttled honest peers. |

† From here on, runs with 31 or more validators had a higher scheduling priority than the machine's other work. All but the first two runs kept their data on `tmpfs`.
Only the delay of witnesses' offers was measured by itself: in its test, a new leader gets at most 450 copies of 300 batches, instead of 1,289.

With that priority the first design did not collapse in the short run, so terms of 3 s and 35 s of load give the flood more new leaders:

| Case | Design | p99 | Failed honest terms | Drops |
|---|---|---|---|---|
| `withhold_votes` | second | 1,243; 1,052 | 0; 0 | 0; 0 |
| `byte_flood` | first | 1,863; 1,219; 1,841 | 0; 0; 0 | 148; 25; 95 |
| | second | 1,123; 1,789; 3,744 | 0; 0; 1 | 149; 29; 109 |
| | second, with e7d2c6c | **10,333**; 956; 4,102 | 9; 0; 1 | 2,961; 0; 556 |
| `byte_flood`, short terms | first | 3,859; 14,960; 13,930 | 4; 12; 4 | 3,650; 12,888; 4,550 |
| | second | 2,985; 5,023; 3,296 | 2; 1; 1 | 662; 516; 1,380 |
| | second, with e7d2c6c | **13,549; 7,270** | 10; 4 | 5,728; 1,703 |
| | 46c71ca with e7d2c6c reverted | 3,850; 2,802 | 3; 2 | 1,719; 627 |
| | with e7d2c6c and a `max_service_lag` of T, which also lowers its service rate | 1,875; 8,772; 3,892; 3,778 | 1; 6; 0; 0 | 348; 5,492; 676; 766 |
| `pulsed_flood` | second | 6,524 with the smaller burst; 3,232 | 2; 1 | 708; 1,028 |

The runs with 3,744 and 4,102, and the first of `pulsed_flood`, began with two faulty leaders in a row. That with 8,772 had four.

| Honest workload, emulated WAN | p99 before | p99 after |
|---|---|---|
| `reference`, 31 validators, 60,000 transfers/s | 695 | 644 |
| The same with terms of 6 s ‡ | 10,616 | 14,516 |
| `single_transfers`, 31 validators, 3,000 transfers/s, terms of 6 s | 862; 1,779 | 1,035 ‡; 961 |
| Batches of 4,000 transfers, 16 validators, five runs | 732 to 1,342 | 793 to 1,184 |
| 4 validators, 50,000 transfers/s in batches of 900 | 624 | 771 |
| `single_transfers`, 4 validators, 3,000 transfers/s, five runs, some short of CPU time | 950 to 18,343 | 886 to 19,562 |
| `outage`, 31 validators, with the leader ‡ | | 951 |
| `rejoin`, 16 validators, 1,500 blocks: time until voting | 11.4 s | 11.9 s |

‡ With the smaller burst. So was one run with 151 validators, which overloaded the machine (p99 14.6 s). No consensus lane throttled a peer in it.
Two validators' batch lanes did, one for about a second.

Rejected by calculation:

- **Requesting a batch from one holder at a time.** A faulty peer that offers it first adds a round trip and an offer interval. For a batch that
  only distant voters hold, that exceeds the latency budget and ends an honest term.
- **Smaller equal shares.** A peer's burst must hold one unrequested batch of 40 KB, so 50 peers keep 2 MB on the batch lane.
- **No grant for a requested duplicate.** A colluding participant could then put every honest voter in debt.

## Open defects

- **`byte_flood` misses B2.** Two causes outside the read budget were addressed: the [service rate](latency-budget.md) after a failed term, and
  [late shard subscriptions](shard-subscriptions.md). In alternating runs of 20 s with 61 validators and a faulty leader, 3c94ede then had a p99 of 18,912, 2,356 and 8,324,
  and 48191f0 of 2,447, 1,832 and 3,564. The host was starved in the first two pairs. One or two honest leaders still failed in each run, against one to seven; that was not traced.
- With 151 validators no flood was measured on limited links. The rate and burst are the same, but the faulty peers' receive buffers total 7.4 MB instead of 2.9 MB.
  Their windows were about 60% of that, which fills a link for 0.4 s.
- A faulty peer that is asked for bulk data can send 16 MiB per request. Lagging new leaders received about 2 MB/s on the sync lane.
- Faulty peers that offer real batches get grants for their duplicates, within the relay's 5 MB/s and equal shares. No benchmark behavior does that.
- Small buffers were measured on loopback and the emulator only. A network card that charges more memory per packet yields smaller windows.
