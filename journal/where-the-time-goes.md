# Where the time goes

## The question for real machines

One machine cannot run 151 validators and 2,000 clients at 10,000 single transfers/s: its cores saturate first.
Which stage of a request is slow at that size, and are the validators then computing, sending, syncing or waiting?

## Method

151 validators ran on 51 virtual machines of 6 cores, in four regions with round trips of 60 to 220 ms. Eight generators of 8 cores ran 2,000 clients.
The MTU was 60,000, and the links had no limit. The validators had their default settings, except for the limit of connections per address,
because 250 clients share a generator's address. The build was optimized, without link-time optimization. Every history check passed.

`benchmarks/tabulate_time.py` prints these figures from a run's history. Times are in ms.

- **The limit** is the latency from propagation alone. A batch travels to the leader and waits for the next proposal. Three further hops
  reach a quorum: the proposal, the notarize votes and the finalize votes. The range is over the leader's region.
- **Shares of time** come from the kernel's scheduler, for the whole load period. Blocks overlap, so they also hold for a block's first 90%.
- **Commits** are WAL syncs and the application of final blocks. They and the socket writes are wall time, and overlap the three other shares.

## Before the capacity work: commit 1a87d666

One run each. The peaks lasted 25 and 20 s, and clients gave up 15 s later, which caps the p99.
The first two runs are void as measurements of the validators alone: the SDK made the generators up to 5.6 s late.

| | 10,000 singles/s, default parameters | 25,000 singles/s, `high-throughput` | `reference` |
|---|---|---|---|
| **Limit: p50; p99** | 388 to 435; 622 to 674 | 238 to 292; 336 to 386 | 388 to 435; 622 to 674 |
| **Measured: p50; p99** | 3,367; **34,647** | 5,692; **39,671** | 394; **650** |
| Goodput/s; attempts per batch | 6,293; 2.5 | 13,676; 3.3 | 10,167; 2.3 |
| Submission to proposal: p50; p99 | 1,303; 26,467 | 2,939; 22,713 | 226; 465 |
| Proposal to finality | 178; 240 | 346; 779 | 157; 204 |
| Finality to verified acknowledgement | 31; 8,758 | 66; 15,508 | 4; 22 |
| Median block voted by half; 90%; all | 51; 94; 173 | 117; 187; 679 | 40; 82; 92 |
| Median block final at half; 90%; all | 195; 212; 272 | 344; 421; 1,101 | 176; 193; 209 |
| Long tail of finality, from 90% to all | 60 | 680 | 16 |
| Cores of the median validator; of the leader | 0.25; 0.43 | 0.60; 0.86 | 0.08; 0.17 |
| Its consensus thread computes; lacks a core; waits for messages or the disk | 16%; 2%; 82% | 30%; 18%; 51% | 5%; 1%; 94% |
| That thread in commits; in socket writes | 4%; 2% | 14%; 6% | 4%; 1% |
| Sent Mbit/s: median; most | 55; 113 | 184; 243 | 11; 19 |
| Generators' CPU time per transfer, µs | 940 | 840 | 248, with reads |
| Failed terms | 0 | 2 | 0 |

**Why the last were last.** In both runs of singles, the validators that most often finalized last were on machines with 23 to 58% steal time.
Their consensus threads lacked a core for 12 to 30% of the time. They had no more work than others. A quorum does not wait for them, but their own clients do.
In `reference`, no validator was last in more than 14% of the blocks, and the tail is the distance between regions.

**What follows.** The validators mostly wait, so their coordination with clients must change first.

1. Over 95% of a slow request's time lies before the proposal or after finality. It waits in the SDK, in refusals and retries, and in the relay.
2. The SDK costs about 20 times as much CPU time per single as a validator, and cancels more attempts than there are batches.
3. At 25,000/s, consensus itself slows from 178 to 346 ms, and honest terms fail, while a third of a thread and a fifth of a link are in use.
   The block path and the leader rules are therefore next.

## After the streaming route: commit d70b0f37

The question: 13 validators on one machine have certificates of 6 KB and no slow machines. Do the streams, the forwarding credit and the new timeouts also hold with 151?

They did not yet. One run each, on machines with up to 61% steal time. Both are void, with generator delays of 558 and 50.3 ms.

| | 10,000 singles/s, default parameters | 25,000 singles/s, `high-throughput` |
|---|---|---|
| **Limit: p50; p99** | 388 to 435; 622 to 674 | 238 to 292; 336 to 386 |
| **Measured: p50; p99** | 1,451; **38,835** | 485; **4,272** |
| Goodput/s; attempts per batch | 6,442; 2.1 | 23,757; 1.2 |
| Submission to proposal: p50; p99 | 178; 21,072 | 143; 3,927 |
| Proposal to finality | 251; 409 | 317; 825 |
| Finality to verified acknowledgement | 56; 18,457 | 21; 774 |
| Median block voted by half; 90%; all | 75; 114; 465 | 106; 162; 395 |
| Median block final at half; 90%; all | 254; 313; 4,441 | 313; 365; 643 |
| Cores of the median validator; of the leader | 0.36; 0.47 | 0.57; 0.74 |
| Its consensus thread computes; lacks a core; waits | 19%; 9%; 72% | 33%; 20%; 47% |
| That thread in commits; in socket writes | 1%; 3% | 2%; 7% |
| Sent Mbit/s: median; most | 63; 122 | 218; 299 |
| Generators' CPU time per transfer, µs | 1,351 | 499 |
| Failed terms | 0 | 1 |

- **The first run is the collapse of one generator.** It had 583 clients and 48% of the traffic, and its p50 was 19 s. Its clients opened connections to all 151 validators,
  and 64,017 attempts failed with their streams. Six of the other seven generators had a p99 of 609 to 1,052.
- **The second run's tail is one failed term.** The ingress validators refused 18,167 batches in the following seconds, although the links had 700 Mbit/s to spare.
- **The last validators** were again on the machines with 43 to 61% steal time. In the first run, two of them stayed over 4 s behind.

## After the connection budget and early proposals: commit ff5ebad9

The question: the probable cause of that collapse, a probe of all validators before each new connection, does not occur with emulated links.
Is the collapse gone, and what limits 151 validators now, also when a third of them crash?

The clients' collapse is gone. At 25,000/s, the validators are now the limit. Every run is valid and passed its history check, and the worst machine had 54 to 59% steal time.
The peaks lasted 30, 25 and 15 s. The third column is from a second set of machines.

| | 10,000 singles/s, default parameters | 25,000 singles/s, `high-throughput` | The same again | `reference` |
|---|---|---|---|---|
| **Limit: p50; p99** | 388 to 435; 622 to 674, with a block every 400 ms | 238 to 292; 336 to 386 | | 388 to 435; 622 to 674 |
| **Measured: p50; p99** | 394; **658** | 5,735; **30,926** | 547; **1,691** | 421; **668** |
| Goodput/s; attempts per batch | 9,879; 1.2 | 12,976; 2.0 | 24,198; 1.2 | 10,195; 1.7 |
| Refused batches | 2 | 311,925 | 58 | 0 |
| Submission to proposal: p50; p99 | 127; 383 | 1,599; 25,180 | 129; 1,045 | 204; 427 |
| Proposal to finality | 251; 341 | 845; 1,464 | 363; 729 | 195; 255 |
| Finality to verified acknowledgement | 12; 49 | 39; 2,047 | 19; 314 | 13; 75 |
| Median block voted by half; 90%; all | 77; 132; 386 | 110; 230; 994 | 111; 180; 774 | 51; 104; 144 |
| Median block final at half; 90%; all | 264; 326; 616 | 802; 6,638; 10,833 | 346; 455; 5,607 | 208; 237; 292 |
| Cores of the median validator; of the leader | 0.32; 0.32 | 0.53; 0.74 | 0.55; 0.70 | 0.10; 0.13 |
| Its consensus thread computes; lacks a core; waits | 18%; 8%; 74% | 36%; 14%; 50% | 31%; 25%; 45% | 8%; 1%; 92% |
| That thread in commits; in socket writes | 1%; 4% | 1%; 4% | 1%; 9% | 1%; 1% |
| Sent Mbit/s: median; most | 83; 153 | 142; 215 | 135; 318 | 10; 19 |
| Generators' CPU time per transfer, µs | 517 | 433 | 436 | 107, with reads |
| Failed terms | 0 | 1 | 0 | 0 |

The first run made 7 blocks per second, so its batches waited less for a proposal than the limit assumes.
The run with a third of the validators crashing has no verdict, because one generator's history was not collected.

**Why the last were last.** They were again on the machines with 44 to 57% steal time. At 25,000/s they fell 5 to 11 s behind, with half a core in use.
In the second column, over a tenth of the validators did. A quorum then needs slower ones, and finality took 845 instead of 363 ms.
Goodput fell to 4,000/s after the failed term, and did not regain the offered rate within the peak.

**A wrong guess.** The early proposals raise the number of votes, so they seemed the cause of that collapse. A build that proposes early only at 20 instead of 5 times
a block's votes ran just before the third column, on its machines. It was worse: 20,069/s at a p99 of 14,737, with 123,234 refused batches. It was not kept.

**What stands in the way at 25,000/s.** The best p99 is over four times the limit, while no validator uses a whole core or a third of 1 Gbit/s.

1. A voter needs 111 ms from the proposal to its vote, of which propagation is about 45. Notarization and finalization each take longer than a hop too.
   The transport, decoding and execution share one thread, which computes or lacks a core for over half of the time.
2. A validator that falls behind does not catch up during the peak.
3. These runs cannot separate the product from the machines' tunnels and steal time. Three validators shared each machine.

## One validator per machine: commit 992a4c85

The question: three validators shared each machine above, and the targets give each one four cores. Is the miss at 25,000/s the product's or that set-up's?
Which functions take a validator's time with 150 peers, and what happens when a third of them crash? One machine cannot run that many at this rate.

Both runs are void, and both passed their history checks. The machines' steal time had a median of 12%, and exceeded 40% on a dozen.
Their network tunnel took as much CPU time as a validator's consensus thread. The peaks lasted 25 and 35 s.

| | 25,000 singles/s | The same, and 50 validators are down from 12 to 24 s |
|---|---|---|
| **Measured: p50; p99** | 452; **23,360** | 18,363; **43,134** |
| Goodput/s; generator delay p99 | 21,138; 1,121 | 9,920; 706 |
| Submission to proposal: p50; p99 | 104; 8,173 | 10,712; 33,746 |
| Proposal to finality | 275; 485 | 324; 1,897 |
| Finality to verified acknowledgement | 21; 12,802 | 57; 15,734 |
| Median block voted by half; 90%; all | 89; 151; 536 | 85; 133; 520 |
| Median block final at half; 90%; all | 277; 362; 10,527 | 457; 1,924; 8,080 |
| Cores of the median validator; of the leader | 0.62; 0.73 | 0.47; 0.69 |
| Failed honest terms; longest gap | 0; 408 | 3; 4,480 |

- **The first run's tail is the set-up's.** One generator had 730 clients, and each client downloads a certificate of 67 KB for each block that has its payments.
  That generator's p99 was 24 s. Six others had 800 to 1,385.
- **The outage is a collapse of the product.** Its first 12 s had a p99 of 407 to 686 per second. Then all 101 survivors were needed, and two were 33 and 53 blocks behind.
  One took 3 s to download them from an idle network. Finality then took 0.8 to 2 s, and honest terms failed, although no leader could have been faster.
- **Recovery was slow too.** With finality back at 400 ms, goodput stayed near 12,000/s for 14 s. The returning validators needed 42 s to rejoin.

## After the transport thread and jemalloc: commit 3b932578

The question: with the clients spread evenly over 17 generators, and a consensus thread that no longer reads or writes sockets, do 151 validators meet the targets?
Does a leader that sends fewer and larger blocks under congestion prevent the collapse after an outage?

Ordinary seconds now meet the target, and the planned change of leader sets the p99. The outage still collapses, but recovers.
One run each, with up to 59% steal time and peaks of 25, 25 and 35 s. The transport thread, jemalloc, the larger blocks and the new generators were not measured separately here.

| | 25,000 singles/s | 100,000/s in batches of 4 | 25,000 singles/s, and 50 validators are down from 12 to 24 s |
|---|---|---|---|
| **Limit: p50; p99** | 238 to 292; 336 to 386 | the same | |
| **Measured: p50; p99** | 383; **1,068** | 370; **796** | 8,356; **23,732**, void |
| p99 of most seconds | 470 to 590 | 460 to 590 | 512 to 580 before the fault |
| Goodput/s; refused batches | 24,507; 36 | 98,578; 6 | 20,029; 500,270 |
| Submission to proposal: p50; p99 | 108; 527 | 91; 438 | 7,687; 23,163 |
| Proposal to finality | 255; 563 | 257; 354 | 405; 1,551 |
| Finality to verified acknowledgement | 13; 218 | 22; 92 | 35; 592 |
| Median block voted by half; 90%; all | 87; 121; 486 | 95; 133; 590 | 87; 130; 838 |
| Median block final at half; 90%; all | 256; 293; 14,657 | 265; 304; 17,847 | 426; 2,572; 5,136 |
| Cores of the median validator; of the leader | 0.58; 0.79 | 0.62; 0.81 | 0.55; 0.70 |
| Its consensus thread computes; lacks a core; waits | 22%; 6%; 72% | 19%; 6%; 75% | 18%; 8%; 74% |
| Sent Mbit/s: median; most | 123; 364 | 125; 344 | 130; 305 |
| Failed honest terms; longest gap | 0; 412 | 0; 388 | 3; **5,053** |
| History check | passed | passed | **failed**: the gap exceeds 5 s |

- **The handover.** 400 ms passed between the old leader's last proposal and the new one's first. For two more seconds, batches waited up to 700 ms for a proposal.
  The short runs on one machine never contain a handover, so nothing had shown this.
- **The last validator** was one machine with 53 to 58% steal time, which stayed in catch-up at 4 to 10 blocks per second.
- **The outage** made the quorum depend on that machine, which was 25 blocks behind. No rule can carry the load then, but the failed terms and the slow catch-up are the product's.
  Once the others had returned, the chain carried up to 69,000 singles/s.

## After the prepared handover and the warm connections: commit 892a605d

The question: a handover with 13 validators is now shorter. Does that bring the p99 of 151 validators to 600 ms, and do the new rules for slow voters and for catch-up end the collapse after an outage?

Nearly, and no. One run each, valid and with a passing history check, on new machines with up to 67% steal time. The changes were not measured separately here.

| | 25,000 singles/s for 25 s | The same for 35 s, and 50 validators are down from 12 to 24 s | `reference` for 30 s |
|---|---|---|---|
| **Limit: p50; p99** | 238 to 292; 336 to 386 | | 388 to 435; 622 to 674 |
| **Measured: p50; p99** | 344; **631** | 3,381; **24,196** | 399; **653** |
| Goodput/s; refused batches | 24,690; 4 | 18,793; 235,890 | 10,202; 0 |
| Submission to proposal: p50; p99 | 91; 217 | 2,280; 23,573 | 220; 446 |
| Proposal to finality | 236; 413 | 554; 1,378 | 171; 223 |
| Finality to verified acknowledgement | 12; 70 | 30; 478 | 3; 68 |
| Median block voted by half; 90%; all | 72; 114; 430 | 83; 136; 497 | 51; 85; 126 |
| Median block final at half; 90%; all | 238; 272; 7,147 | 688; 2,152; 4,299 | 190; 216; 253 |
| Cores of the median validator; of the leader | 0.59; 0.85 | 0.55; 0.69 | 0.10; 0.13 |
| Its consensus thread computes; lacks a core; waits | 21%; 7%; 72% | 19%; 4%; 77% | 7%; 1%; 92% |
| Sent Mbit/s: median; most | 117; 327 | 135; 319 | 8; 21 |
| Median RSS, MB | 447 | 620 | 142 |
| Failed honest terms; longest gap | 0; 204 | 1; 4,911 | 0; 414 |

- **At the peak,** most seconds had a p99 of 430 to 515. The two seconds after the tenfold step had 784 and 856, and the handover's second had 911.
- **In the outage,** goodput stayed at 10,000 to 17,000/s while the slowest machine was needed, against 0 to 4,000 before. The smallest quarter of the participants had a p99 of 5.3 instead of 11.5 s.
  Refusals took 1.7 instead of 17 s, and the rejoin 23 instead of 37 s. The first gap is unchanged, and the backlog drained at only 35,000/s.
- These machines cannot show the outage on a network whose validators can all carry the load.

## Whole workloads for release 0.5.0: commit 70d12b9f

The question: every run above was one shortened run. Do the figures hold for the workloads' whole peaks and in three runs with new leader schedules?
What do 151 validators do under the workloads that this release has never run on real machines: bulk, reads at the peak, attacks, an interval of 50 ms, and 601 validators?
One machine can run none of them at that size. A workload that misses its target in its first run is not repeated.

Ordinary seconds meet every peak target. A few slow seconds make S2, S3 and S6 miss in their worst run.
Every run is valid and passed its history check. Each had new validator keys. Runs with 2,000 participants used seed 22, so that one assignment balanced the 16 generators.
The worst machine of a run had 19 to 54% steal time. S2's second run missed, and the third was run anyway, to have three.

| Workload | Peak, s | p50 | p99 | Maximum | Goodput/s | Refusals | Failed terms | Longest gap | Most sent, Mbit/s | Worst steal |
|---|---|---|---|---|---|---|---|---|---|---|
| S1 | 70 | 310 | 445 | 820 | 9,968 | 0 | 0 | 401 | 153 | 30% |
| S1 | 70 | 323 | 483 | 2,346 | 9,966 | 0 | 0 | 404 | 146 | 43% |
| S1 | 70 | 331 | 489 | 1,728 | 9,961 | 0 | 0 | 414 | 143 | 20% |
| S2 | 70 | 363 | 516 | 1,000 | 24,893 | 0 | 0 | 286 | 379 | 24% |
| S2 | 70 | 397 | 1,065 | 2,656 | 24,861 | 0 | 0 | 283 | 362 | 41% |
| S2 | 70 | 337 | 2,887 | 6,273 | 24,890 | 12,166 | 1 | 274 | 366 | 39% |
| S3 | 70 | 392 | 587 | 1,442 | 99,372 | 0 | 0 | 352 | 415 | 41% |
| S3 | 70 | 349 | 521 | 1,327 | 99,548 | 0 | 0 | 281 | 423 | 51% |
| S3 | 70 | 334 | 775 | 2,098 | 99,543 | 6 | 0 | 233 | 415 | 41% |
| S4 | 30 | 374 | 633 | 1,120 | 494,983 | 2 | 0 | 204 | 421 | 54% |
| S6 | 70 | 434 | 904 | 1,935 | 24,883 | 2,386 | 1 | 763 | 359 | 27% |
| S6 | 70 | 393 | 658 | 1,669 | 24,886 | 2,203 | 1 | 464 | 380 | 19% |
| S6 | 70 | 454 | 2,860 | 4,550 | 24,865 | 13,813 | 1 | 740 | 355 | 41% |
| S8 at 50 ms | 60 | 279 | 379 | 494 | 10,115 | 0 | 0 | 167 | 54 | 40% |
| S9, four validators per machine | 40 | 671 | 1,291 | 2,232 | 10,121 | 3 | 0 | 448 | 49 | 47% |
| O5 | 70 | 434 | 709 | 1,704 | 9,871 | 4 | 1 | 818 | 16 | 22% |
| R2 | 30 | 380 | 656 | 1,649 | 24,717 | 0 | 0 | 237 | 284 | 54% |

- **S2's misses are 7 and 10 slow seconds,** in which batches waited for a proposal while finality hardly slowed. In the second run, the leader's machine had 19% steal time.
  In the third, the leader took only 15,000 to 21,000 transfers per second, and lost its term for censorship. Its machine had 25% steal time in a later run.
  The leader's batch thread is the busiest at 35% of a core, and is the suspect. It was not profiled during such seconds.
- **S3's miss** is similar, but hardly affected the smallest participants (485). One validator was up to 9 s behind; whether it was a large participant's ingress was not checked.
- **S6 did not collapse on these machines,** although the product's rules had not changed since the previous runs. No machine had over 41% steal time. The rejoins took 15.6, 13.0 and 19.6 s.
  The third run's slow seconds came 5 to 13 s after the validators' return, while they caught up.
- **R2:** the feeds' p99 was 684. Acknowledgements were 27% slower than in S2's best run, and faster than in its other two.
- **O5:** faulty validators led for only 14% of the run, and the silent and slow ones never did. It therefore says little about faulty leaders.
- **The earlier peaks of 25 s overstated the p99,** because the tenfold step and one handover were a larger share of them.
