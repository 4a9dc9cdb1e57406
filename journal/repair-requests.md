# Repair without a spare vote, and the onset of a request flood

Runs on real machines have 151 validators in four regions. Each figure is one run, in ms.

## A step in latency 11 s after a crash

With 50 validators down and 50 ms blocks, the median finality falls to 315 to 360 within 8 s of the crash, and then steps to about
500 until they return. With the crash at second 5 instead of 15, the step moved with it, so the height of about 510 was a coincidence.
The slowest validator's notarize vote still left 103 ms after the proposal, and one machine retransmitted 2,300 of 8.9 million
segments, nearly all spuriously. Validators in Asia completed their views about 100 ms later than propagation explains.

**Wrong guess: repair drifts to distant peers, and whole certificates block their votes.** Reading showed two defects that fit the 10 s:

- A peer counted as failed for 10 s whenever direct votes arrived before its response. Requests thus moved to ever more distant peers.
- Only the highest finalization was kept, so a peer that asked for the previous one got 67 KB instead of a few signatures.

| | Before | Both fixed (dbddbd1) |
|---|---|---|
| Real machines: finality before and after the step | 315; 500 | 360; 515 (a build without LTO) |
| Simulator, 61 validators, 20 down, 50 ms, 0.1% loss: signatures sent, KB/s | 17 | 11 |
| The same with 1% loss: KB/s; acknowledgement p50; p99 | 98; 635; 861 | 55; 605; 838 |
| The same at 400 ms and 0.1% loss: p99 | 820 | 820 |

The fixes stay for their gain under loss. The step was [BBR's](transport.md#cubic-was-never-selected).

## Headers for peers without proposals

A leader that proposes only to a bare, distant quorum made the other voters request each header, a round trip of up to 160 ms per block. A header
in every vote would add a tenth to a validator's bytes, by calculation. Instead, a peer that has requested one block gets the headers of the rest of that term.

| Simulator, 31 validators, 25 s, p99 in ms with seeds 0 to 4 | Before | After |
|---|---|---|
| `withhold-shards` | 811; 766; 829; 742; 909 | 722; 758; 766; 714; 823 |
| `starve-minority` | 689; 732; 676; 668; 688 | 684; 714; 668; 668; 691 |

## The onset of `request_flood`

On real machines, the 50 flooders share hosts and tunnels with honest validators. A flood that lasts longer than about 0.3 s congests
those, which delays the requests that would get it suspended. `junk_signatures` is an offense from its first message, and has no such stall.

The receiver tolerated a burst of 160 requests, because an honest sender could queue 8 per second on a stalled link. Both sides now count only unanswered
requests. The sender keeps to 2 of those per second, so a burst of 64 covers a longer stall than before.

| Build | Seconds from the onset until half and 99% of the suspensions | Longest gap | Slowest second's p99 |
|---|---|---|---|
| 762726b | 2.4; 6.2 | 3,551 | 5,400 |
| 08352cd, with other leaders | 1.4; 2.9 | 1,969 | 3,500 |

Rejected by reasoning: limiting requests by the sender's advertised clock. A flooder would advance that clock.
