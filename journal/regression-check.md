# Checking release 0.5.0 for regressions

Release 0.5.0 replaced payment files and the outbox's queue, and added restart records, address proofs and a budget of descriptors.
An independent check, by a model, repeated the reproductions of earlier bugs on real processes, and checked recorded histories under faults.

## Adapted reproductions

| Reproductions | Change | Reason |
|---|---|---|
| All that pay a file | They pass a run ID, and a control total or its waiver. | Both are required now. |
| Six upgrades from 0.1.0 and 0.2.0 | They run `migrate`. Two also pay its export, and one passes the height of the pruned gap. | `import-journals` is gone. The limits on each payee's total are unchanged. |
| A rejection that another host repeats | It expects the rejection, and then calls `retry_payment`. | Only an explicit retry makes another attempt. |
| A forked worker that is killed | The application repeats its 20 payments, and each must settle once. | There is no queue to resume. |
| The recorder | A participant's feed must omit other signers' rejections. Exit code 9 must mean that each row was paid once. | Both rules are new. |
| Two that damage an archive | Larger batches fill the first segment. | On the loaded machine, their setup timed out. The one that was compared did so on 0.4.0 too. |

Ten were omitted, because they test the queue, journals or paying under protocol version 2.

## Results

- 82 reproductions ran, and 81 held. Recovery from an overload of single transfers took 64 s and 24 s, against a limit of 15 s.
  Release 0.4.0 took 32 s beside the second run. The machine was overloaded, so these figures compare nothing.
- With 13 validators in the emulated WAN, the histories of `partition_restart` and `outage` passed.
- Nine starts with a minimal quorum, or one of a later epoch, became ready within 2.3 s. They covered rotated keys, empty disks, peers of 0.4.0,
  and sets that grew, shrank or were replaced.
- One regression was found and fixed. A starting validator without a quorum reported only "83 blocks behind, 0 of 0 snapshot chunks downloaded".
  Its reason now names the missing quorum (`names_the_missing_quorum_that_delays_catch_up`).
- Three histories of at least 300 s were recorded with four validators. Two held.

## An unexplained answer

In the third history, the validators had different retention policies. One that retains everything answered `history_pruned` six times within 0.4 s.
P7 permits that answer during backfill, but the checker expects `history_unavailable` from such a validator.

A run with 31 restores of backups and no other fault reproduced it: 11 answers within 1.3 s. Release 0.4.0 gave none in one equal run beside it,
which does not decide whether this is a regression. The suspected cause is older: a pruned window of a restored backup
[stays marked as pruned](bugs/pruned-gap-never-backfilled.md) until backfill stores its first block. It is not fixed.

## Latency against release 0.4.0

`reference` ran for 30 s with 151 validators in the emulated WAN, with links of 1 Gbit/s, on an idle machine of 32 cores.
Commits 314c72d and d8b65017 alternated. Each run had another seed and leader, and every history check passed.

| | 0.4.0 | d8b65017 |
|---|---|---|
| Acknowledgement p99, ms | 768, 797, 736 | 841, 814, 716 |
| Median CPU time per block, ms | 30.8, 30.3, 28.0 | 30.6, 30.6, 27.9 |
| Bytes that the busiest validator sent per block, KB | 848, 928, 852 | 945, 895, 902 |
| Highest RSS, MB | 101 | 101 |

The ranges overlap, and three runs cannot separate a difference of this size from the leader's region.
