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

## Attempts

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

## Honest traffic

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

## Open defects

- `byte_flood` misses B2 whenever a leader fails during it. A new leader receives up to 5 MB of bursts, the receive buffers and
  4.9 MB/s, beside the backlog. Two thirds of that rate are the relay's equal shares of 10 MB/s, so the relay's contract has to shrink first.
- With 151 validators the minimum buffers of faulty peers total 7.4 MB, against 2.9 MB with 61. That size ran only on real machines, whose
  links have no fixed limit: with a faulty first leader, 762726b had a p99 of 1,497 over 60 s and a gap of 1,805.
- False offers earn grants at the leader, within the relay's 5 MB/s. A faulty peer that is asked for bulk data can send 16 MiB per request.
  No benchmark behavior does either, or pulses its flood.
- Small buffers were measured on loopback and the emulator only. A network card that charges more memory per packet yields smaller windows.
- The shares are constants, and do not follow `max_payload_bytes_per_s`.
