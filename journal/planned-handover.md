# The planned change of leader

## Problem

With 151 validators on real machines at 25,000 singles/s, ordinary seconds had a p99 of 470 to 590 ms, and the run 1,068. The tail was the
handover at the end of a term. The histories of two runs show three delays.

| Delay | Evidence | Cause |
|---|---|---|
| 400 ms between two proposals | 401 and 394 ms | The lottery opened with the last block. It took about 3T / 8 more than two hops, as it does when one live validator is late. |
| Batches waited up to 700 ms for a proposal | The busiest ingress validators lagged for one to two seconds | Each sent its backlog only once the lottery had closed, on an idle connection. |
| Small blocks before a backlog | 372, 1,488, 2,730 and then 45 transfers | The new leader started at half of the load that it had measured as a voter. |

## Roofline

The first block of a term needs a complete parent. That takes two hops and the parent's execution: about 150 ms with 13 validators and 200 ms with 151.
Only a change of the voting rules could remove the difference from the block interval.

## Changes

1. **The next lottery opens T before the planned end.** Each validator uses its own timer, so no message changes, and a leader cannot open it sooner.
   Validators of release 0.4.0 enter once f + 1 others have.
2. **The successor gets the load in advance,** from when a quorum has entered. A validator with a backlog does not do so, which protects narrow links.
   Batches can then arrive after the block that contains them, so the successor reads duplicates at the chain's rate, for all peers together.
3. **A term that did not fail keeps its measured load,** and the first block may take half of a recent one. The window is still halved.
4. **The measured load decays with time.** Before, one small complete block replaced it.

Simulator: `scenario none --profile high-throughput --link-mbit-s 1000 --batch-size 1 --validators 13 --transfers-per-s 25000 --duration-s 5 --term-duration-ms 4500`.
The values are the longest latency in ms of the batches submitted in the handover's second. The second before or after it has 385 to 550.

| Changes | Seed 0 | Seed 1 | Seed 2 | Seed 0 with a late voter | Seed 1 with it |
|---|---|---|---|---|---|
| None | 903 | 1,015 | 833 | 1,548 | 1,145 |
| 1 | | | | 1,099 | 1,272 |
| 1 and 2, without the duplicates | 671 | 727 | 566 | 742 | 1,206 |
| 1, 2 and 4 | 671 | 727 | 566 | | |
| All | **605** | **532** | 597 | | |

The late voter has `--disturbed-voters 1 --consensus-delay-ms 300`. Change 4 gained nothing by itself. It is kept because the small first block
would otherwise undo change 3 when it completes. The simulator has no TCP windows, so it does not measure the grant for duplicates.

Real processes on a quiet machine of 32 cores: S2 with 13 validators, 200,000 accounts, terms of 5 s and a peak of 16 s. Handovers thus weigh twelve times
as much as usual. Three alternating runs each, in ms:

| | Before | After |
|---|---|---|
| p99 | 1,253; 1,109; 814 | **748; 885; 651** |
| p99 of small participants | 1,026; 615; 671 | **416; 419; 415** |
| Longest gap in finality | 363; 343; 375 | **245; 181; 167** |
| Maximum | 1,709; 1,729; 1,133 | 1,465; 1,833; 1,183 |

## Costs

- The successor is public about 0.7 s before its first proposal, instead of about 0.3 s.
- For about T per term, validators forward their batches twice.
- If the leader fails within that time, the most distant quarter has already abstained, as it has after a last block.

## Wrong guesses

- **The handover caused the refusals.** Every refusal of both runs came from one of two validators whose hosts stole much of their CPU time. They were spread over the run.
- **The halved window was the limit.** It held 7 to 10 MB. The limit of four times the completed load allowed only 3.2 MB.

## Open

- The maximum did not improve. The remaining tail is the wait of large participants for a proposal, probably while the TCP window of their validator's
  connection opens. An earlier lottery would give it more time, and reveal the successor sooner.
- After a failed term, a shutdown or the short term of a distant leader, the lottery and the forwarding are as before.
