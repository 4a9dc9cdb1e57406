# Ending an epoch

## Problem

A Simplex block can be notarized and never get a finalization of its own; it becomes final through a
descendant. The last block of an epoch has no descendant in that epoch, and the next set must not
start before that block is final.

## Options

Only the second was built. The first was rejected by analysis, so it has no measurements.

| | Placeholder descendants | Proposing the last block again |
|---|---|---|
| Mechanism | The old set adds empty blocks until one is finalized. The new set reuses their heights. | Later leaders propose the same block until it is finalized. |
| Certificates | Two valid finalizations exist at one height, and every verifier must tell them apart. | One block per height. An old set finalizes nothing beyond its last height. |
| Transition | A finalization and a path to the last block | One finalization |
| Cost | A second kind of block in storage, catch-up and proofs | One exception: a boundary's votes may name a later view than its header |

## Measurements

`cargo bench -p saltmarsh --bench epochs`, at 10,000 transfers/s on a heavily shared machine. The
longest time between acknowledgements, in ms, has a floor of the 400 ms interval. The first version
gave:

| Validators | No change | Three rotations | Addition | Removal | Scheme change |
|---|---|---|---|---|---|
| 4 | 435 | 418, 459, **793** | 442 | 450 | 451 |
| 31 | 492 | 509, 487, 418 | 737 | 1,048 | 860 |

**The first leader was skipped.** Gaps near 800 ms suggested a lost interval. A new epoch's state
machine knows no peer's status, so a leader that entered the epoch after a quorum looked
disconnected and drew immediate nullify votes. A simulation with one validator's messages delayed by
50 ms reproduced those votes. The first view is now not skipped before its proposal is due. In two
alternating runs of each version at 7 validators, gaps above 600 ms fell from 6 of 20 changes (at
most 842 ms) to 0 of 20 (at most 484 ms). All six were in one run, so machine load may explain part
of the difference. A failed first leader now costs one more message delay.

Later figures are [below](#gaps-with-31-validators). One run at 31 validators
and a load average of 340 had gaps of 1.2 s (addition) and 4.2 s (removal), and latencies of 15 s.
Six further runs, five of them with a probe for scheduling and sync stalls, did not reproduce it.
Starvation is the likely cause, but is not shown. Nothing was measured at 151 validators or on a WAN.

Those six runs had gaps of at most 600 ms. Three runs with the 120 ms timeout floor and three forward
targets shared the machine with 151 other validators. One had a gap of 3.4 s in its scheme change,
as the load average reached 200; the other two had 476 and 550 ms. No run on an idle machine separates
the load from those changes.

## Failures found by process tests and by writing the procedures

- **A scheme change stranded a stopped validator.** Its descriptors carried a whole new key
  generation, so all transport keys changed at once, and the validator refused every peer. Such a
  change now replaces only voting keys. If all peers do rotate while a validator is down, it needs a
  transition chain file.
- **Deleting retired keys lost the validator's ID**, which it derived from its genesis voting key.
  `retire-keys` now records the ID first.
- **Replacing every member strands clients.** The chain continues, but removed validators answer no
  client, so the submission timed out. Clients need a configured endpoint of the new set, and the
  proposal's review prints a warning.

## The offline key

All three keys sign a descriptor. Signing in one step would need the administration key and the
voting key on one machine, so the validator signs a request and the offline machine completes it.

## Gaps with 31 validators

`cargo bench -p saltmarsh --bench epochs -- 31` applies each change to 31 validators with default
parameters, at 10,000 transfers/s over loopback. The finality gap is the longest time between two
verified acknowledgements. Ranges are over three runs, or nine rotations, on a 32-core AMD EPYC
virtual machine that also ran 151 other validators, with a load average of 70 to 250.

| Change | Finality gap | Maximum latency |
|---|---|---|
| None | 443-600 ms | 634-934 ms |
| Key rotation | 462-1,006 ms | 575-1,801 ms |
| Addition | 458-739 ms | 657-1,324 ms |
| Removal | 507-593 ms | 805-843 ms |
| Falcon-512 to ML-DSA-44 | 476-3,352 ms | 583-4,290 ms |

Every gap above 620 ms is from one run, during which the load average rose from 70 to 200.

Changing `block_interval_ms` from 400 to 50 and back gave gaps of at most 447 ms and latencies of at
most 495 ms, in three runs with 7 validators (`-- 7 1`) at a load average of about 50.
