# Leader terms

## Problem

With a new leader in every view, a third of the views had a faulty one. Each cost a timeout that faulty
validators could steer, and nothing remembered who had failed. With 50 malicious validators the p99 on the
WAN was 1.3 to 16.5 s, and a request flood stopped finality. One view was in flight at a time, so an interval
of 50 ms gave 5.8 blocks/s.

## Design

One leader proposes for a term without waiting for certificates, and one nullification skips the rest of it.
This replaced handoffs, early proposals, substitutes and measured timeouts. The rules were
[model-checked](model-checking.md) before they first ran.

These alternatives were rejected by reasoning. None was built or measured.

| Alternative | Why not |
|---|---|
| Rotation in every view among proven leaders | A set that turns faulty fails a third of all views until each member is demoted, and optimistic votes stop at every change of leader. |
| The last successful leader takes over directly after a failure | The last view of a term can be both complete and nullified. Two honest validators then both lead the next term, and one is blamed. So that leader returns one term later. |
| The outgoing leader nominates a well-connected successor | Faulty leaders nominate each other, and keep the lead. |
| Nullifying a distant leader's term in advance | It costs a round of votes per skipped turn, and the chain cannot tell it from a failure. |
| Keeping the leader state outside the header | A validator that installs a snapshot would not know the leader. |
| Requiring the parent's notarization for a complete view | The model shows that it is not needed, and it would make every lost notarization a repair. |

## What the measurements changed

Simulator runs have 31 validators, 10 of them faulty, at 100 Mbit/s. WAN runs have 151 on real machines and
last 15 to 70 s, so the onset weighs more than in the full workloads. Each row is one run before and one after,
on different leader schedules, so small differences mean nothing.

| Finding | Change | p99 before, after (ms) |
|---|---|---|
| 4,000 transfers are exactly 400 ms of the design load. A leader that was always 150 ms late built a backlog without timing out. | Lateness accumulates, and the interval after a full block is 7/8. | Simulator, `slow-leader`: 3,508, 989 |
| Three faulty leaders in a row | The last successful leader returns after the second. | Simulator, `silent-leader`: 1,376, 805 |
| A validator with a lost WAL sat out 2W + 1 views, and a rejoin test took 5.6 s instead of at most 4. | Answers say how far their sender has voted ahead. | |
| The payload window never grew: two blocks in flight times 1.4 are less than its minimum. | A block may use what is left of the window. | WAN, 60,000/s: 2,027, 530 |
| Faulty validators advertised a round trip of 1 ms, so honest ones declined, and faulty ones led 66% of the time. | A failure voids declines, and suspect advertisements are then discounted. | Not measured alone |
| A silent first leader cost 450 ms. | The timeout is 300 ms for voters near it. | Not measured alone |
| Two failed terms in 45 s, each delaying about 0.8 s of traffic beyond 1 s | The term after a failure lasts 64 s instead of 32 s. | Not measured alone |
| Validators nullified the last view of a good term, because peers had already nullified the next one. | Only votes of the current term count. | Not measured alone |
| Junk votes were verified only at a quorum, and their senders returned after 2, 4 and 8 s. Finality stopped for 12 s. | Repeated votes are verified at once, and a suspension lasts 30 s. | WAN, `junk_signatures`: 32,516, 4,002; `suspension_return`: 5,084, 871 |
| Refusing 10,000 requests per second doubled the CPU time. | A flood is an offense. | WAN, `request_flood`: 933 to 6,073, then 2,007 to 2,791; 865 with the attackers on their own machines |

One change was wrong at first. Counting a late decode against the leader (L7) made 20 restarted validators
report censorship for a whole term, since they decoded late for reasons of their own. It now applies only
to blocks that the validator voted for.

## Open defects

From the runs of release 0.2.0 and a review by reading. [Suspicions and a lottery](leader-lottery.md) have since replaced these rules.

| Finding | Evidence | Candidate |
|---|---|---|
| On 100 Mbit/s links, a backlog after censoring leaders makes honest leaders time out. | Emulated `censor`: 7 honest leaders demoted in 13 s, 21,000 packets dropped, p99 6,705 ms. The cause is inferred, not traced. | Bound the sum of re-forwarded batches, complaints and demands that a new leader receives. |
| The suspension of 50 peers ends an honest leader's term. | `suspension_return`, two runs examined: its term failed, then two faulty ones, for gaps of 2.2 and 2.4 s. | Skip the suspended leaders in one round of votes. |
| At 50 ms with 50 validators down, honest leaders keep losing their terms. | WAN, one run: 44 failed terms, p99 1,731 ms. Not traced. | |
| Healed partitions cause censorship reports against honest leaders. | Local `partition_restart`: 1,411 and 2,242 such votes | Restart the timers of L7 when finality resumes. |
| The fallback leader returns without end if exactly one term fails each time. | Reading | Mark a term that was obtained as fallback in the leader state. |
| A faulty leader raises the alert level for a faulty successor. | A model of the levels: faulty leaders lead 60% of the time. | Let the chain prove the reason. |
| A leader that pads its blocks above 256 KiB escapes the rule for late batches. | Reading | |
| The limits of L7 are constants. | Reading | Scale them with T. |
| Batches within the guaranteed rate are verified without a charge. | By calculation, 50 peers cause 10,000 verifications per second. | Charge them, and count invalid signatures. |
| One peer's late vote turns off shard subscriptions under a heavy load. | Reading | Require f + 1 late peers. |
