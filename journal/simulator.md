# The deterministic simulator

## Problem

Consensus, recovery and catch-up had never run under faults. Process tests reach a few interleavings
per minute and cannot replay one. The budget was 1,000,000 seeds in 10 core-hours: 36 ms per seed.

## Decisions

- **Byzantine validators are real engines behind one adversary** that sees all messages. It rewrites
  their output and builds valid blocks on any fork. Its strongest behavior is to answer each honest
  vote with an equal one, which gives every validator f votes for whatever it believes.
- **Rules are checked as well as promises.** A removed rule seldom forks the chain in a 25-block run.
  Without the skipped-view check, the rule check fails at seed 3. With promises alone, 37 of 20,000
  seeds at n = 4 show a fork (the first is 662), and 84 a stall.
- **Rollbacks are not limited in advance.** The checker decides from the delivered answers whether one
  was detectable. In 1.9% of seeds an undetectable one exceeds f and ends the run.

## Speed

A seed costs 18 ms of CPU at n = 4 to 13 (5.1 core-hours per million), and 8.4 s at n = 151. The
profile is flat: allocation 19%, SHA-256 12%, `memmove` 5%, `Consensus::step` 4%. mimalloc gains about
9%: 400 seeds took 7.7, 8.4 and 8.5 s with glibc against 7.9, 7.2 and 7.3 s, timed alternately on a
loaded machine.

## Defects found

Each is now a script in `crates/saltmarsh-sim/tests/sim/regressions.rs`.

| Defect | Effect |
|---|---|
| WAL records of a later epoch were discarded after the loss of the block store | a fork at n = 1; forgotten votes at any n |
| A removed validator sent no advertisement, although it alone held the last finalization | permanent stall |
| Payloads were pruned below a snapshot that no final header certified | permanent stall |
| Replay skipped the certified checkpoint if a later one existed | permanent stall, with pruning |
| A block request kept its pruned start after a snapshot import | permanent stall |
| Catch-up kept requesting removed snapshots | no rejoin with short checkpoint intervals |
| An abandoned download removed the archiver's chunks | the validator exited |
| One peer that claimed a low height blocked the backfill of pruned history | history stayed missing |
| A first segment that was lost with both commits read as pruned | history stayed missing |
| The lost mark stayed set if recovery ended outside an epoch | a needless second recovery |

It also reproduced a panic after a snapshot import, which a review had found. The last two defects
took more than 100,000 seeds. The first and fourth appeared only at n = 1, where no peer hides them.

## Wrong guesses

- The first resumption timeout, 20 s plus 9 s per tolerated fault, ignored L5. If clocks stay wrong
  by more than `max_clock_skew_ms` and the faults have raised T to 4.2 s, four proposals must each time
  out after 8.4 s. Extending the timeout by 36 s for such runs hid a defect, since
  [fixed](resumption-tail.md). Over 100,000 seeds,
  resumption took 0.75 s at p50, 4.8 s at p99 and 35.5 s at most. Nullifying a future-dated proposal at
  once would not help with exactly a quorum, because its leader still waits.
- Independent random faults did not reach the states in which R4 is tight: neither of its two
  off-by-one mutations caused a safety violation in 3,000 seeds. Two compound faults now do. One wipes
  the only node that has entered a view; the other leaves a wiped node with lagging and Byzantine peers.
- Removing only the flush before an epoch change became harmless once later epochs' records were
  replayed (4,000 seeds), so that mutation now removes both.
- Four failures were errors of the simulator: a connection that stalled for minutes without closing;
  a checker read that hit an injected write fault; a vote that was journaled but never sent; and the
  payloads of a single validator, which appear in no proposal.

## Mutations

The lowest failing seed and its violation. The last column searched seeds 0 to 999 with
`--skip-rule-checks`. Most missing syncs show there as P5, because R2 turns a forgotten vote into a
lost WAL.

| Mutation | All checks | Promises only |
|---|---|---|
| `quorum_is_one_smaller` | seed 0: P3 | seed 0: P3 |
| `quorum_is_2f_plus_1_for_every_n` | seed 0: V2 | seed 0: P3 |
| `s1_notarize_vote_is_forgotten_at_restart` | seed 3: conflicting votes | seed 3: conflicting votes |
| `s2_finalize_after_nullify` | seed 1: conflicting votes | seed 1: conflicting votes |
| `s2_nullify_after_finalize` | seed 1044: conflicting votes | not detected |
| `s3_votes_during_recovery` | seed 1: R1 | seed 1: P5 |
| `v2_skipped_views_are_not_checked` | seed 3: V2 | seed 471: P5 |
| `v2_parent_is_not_checked` | seed 3: V2 | seed 281: P5 |
| `v2_timestamp_is_not_checked` | seed 39: invalid block | seed 39: invalid block |
| `c1_vote_signatures_are_not_verified` | seed 66: P3 | seed 66: P3 |
| `c5_threshold_is_f` | seed 84: V2 | not detected |
| `e1_last_block_of_epoch_is_extended` | seed 5: E1 | seed 9: P3 |
| `d1_wal_is_not_synced` | seed 4: D1 | seed 4: P5 |
| `d1_messages_precede_the_sync` | seed 3: D1 | seed 3: P5 |
| `d1_votes_are_not_journaled` | seed 3: D1 | seed 3: P5 |
| `d1_replayed_frame_is_not_synced` | seed 727: D1 | not detected |
| `d2_blocks_are_not_journaled` | seed 3: D2 | seed 15: P5 |
| `d2_certificates_are_not_journaled` | seed 3: D2 | seed 43: P5 |
| `d2_finalization_is_visible_before_the_sync` | seed 3: D2 | seed 305: P4 |
| `d2_import_is_visible_before_the_flush` | seed 39: D2 | not detected |
| `d2_import_is_visible_without_a_finalization` | seed 29: P2 | seed 29: P2 |
| `d3_failed_sync_is_ignored` | seed 5: D3 | seed 89: P5 |
| `wal_is_released_before_the_flush` | seed 4: D1 | seed 6: P5 |
| `segment_is_not_synced_before_the_commit` | seed 2: D2 | seed 28: P5 |
| `headers_are_not_synced_before_the_commit` | seed 2: D2 | seed 32: P5 |
| `commit_is_not_synced` | seed 4: R1 | seed 4: P5 |
| `file_is_renamed_before_its_sync` | seed 2: R1 | seed 2: P5 |
| `e2_epoch_starts_before_the_flush` | seed 5: R1 | seed 5: P5 |
| `r1_lost_wal_is_trusted` | seed 51: conflicting votes | seed 51: conflicting votes |
| `r2_rollback_is_not_detected` | seed 7: R2 | seed 7: conflicting votes |
| `r3_clients_are_served_during_recovery` | seed 4: P4 | seed 4: P4 |
| `r4_no_abstention` | seed 7: R4 | seed 7: conflicting votes |
| `r4_abstention_is_one_view_shorter` | seed 8: R4 | seed 8: conflicting votes |
| `r4_one_answer_fewer_suffices` | seed 3098: R4 | not detected |
| `batch_repeats_in_a_later_block` | seed 1: P6 | seed 1: P6 |
| `batch_repeats_in_one_block` | seed 12: P6 | seed 12: P6 |
| `expired_batch_executes` | seed 0: P6 | seed 0: P6 |
| `batch_signature_is_not_verified` | seed 83: P6 | seed 83: P6 |
| `downloaded_blocks_are_not_verified` | seed 72: unexpected exit | seed 72: unexpected exit |
| `downloaded_finalization_is_not_verified` | seed 147: honest peer blocked | seed 147: honest peer blocked |

## Details of release 0.5.0

These add to [the manual](../docs/developers/testing.md).

### One run

A seed selects the validator count, the protocol version, the parameters, the delays (one in four has
the regions of a scenario), up to f Byzantine validators, and a subset of these faults:

| Kind | Faults |
|---|---|
| Network | loss, reordering, link delay, connection resets, two-way and one-way partitions, partitions per view and vote kind, a partition of up to 10 minutes |
| Process | pauses, clock steps of up to an hour, kills, power loss of one node or all; unsynced writes are kept, torn or dropped |
| Disk | a crash at any write, also during startup; a failed sync; a full disk; a wipe; a rollback; corrupt, truncated and removed files |
| Byzantine | twins; equivocating, forking, invalid and future-dated proposals; proposals far ahead, on an unnotarized parent, beyond a term's or epoch's last block, or in another leader's term; a matching vote for every honest one; arbitrary nullify votes and suspicions; hidden and early lottery tickets, two commitments, false echoes and false distances; dropped messages and shards; false advertisements, shard subscriptions, recovery answers and catch-up responses; junk, replays and request floods |
| Epoch | key rotation, addition, removal, a change of signature scheme, new timing parameters, and the upgrade from protocol version 1 or 3 |
| Client | duplicate, conflicting, expiring, premature and full-block batches; overdrafts and overflows |

Half of the faults wait for a message, such as a recovery request or the finalize vote for an
epoch's last block, and then hit its sender. The run has up to four phases:

1. **Faults**, for 2 to 16 s.
2. **Resumption.** Exactly a quorum of honest validators with intact disks stays connected, with the
   adversary, and each must serve a new block. The timeout is 12 s, plus 2 s (or 2T after a backoff) per
   tolerated fault. In half of the runs, wrong clocks stay wrong. In a third, the adversary sends only
   advertisements, so that its votes cannot help.
3. **Recovery.** All nodes reconnect, with the adversary active. Every honest member must vote and
   serve, a new batch must execute, and every history must be repaired, each within 60 s. A payload
   may stay missing only if no honest member has it and at most f have pruned it.
4. **Withholding**, in a quarter of the runs with an adversary. Less than a quorum of honest validators stays
   connected, and one of the others may be removed. The adversary withholds its finalize votes and parts of catch-up.
   Some validators then lose power, and phase 2 is repeated without the adversary's votes.
5. **Restart**, in an eighth of the other runs, once or twice. A quorum restores a backup or loses disks, and [restarts the network](../docs/operators/recovery.md#losing-more-than-f-disks).
   The others return with their old disks, and must neither serve nor vote until they have the record. Phase 3 is repeated, and no reversed batch may execute.

Safety must hold with f Byzantine validators and any number of lost disks at once. One seed in 16
permits that, or every seed with `--unlimited-disk-loss`. Phases 2 to 5 are skipped if no intact quorum
is left. A rollback that no peer's answer reveals counts as a Byzantine fault, and the run ends if that
makes more than f. `cargo test` fails if 5% of the seeds skip these phases.

### Checks

These run after every step, across restarts and disk losses. A violation starts with its name.

| Name | Condition |
|---|---|
| `P1` | Every finalized or stored block is on one chain. |
| `P2` | A served height has a finalization, and an executed batch is never reported as absent. |
| `P3` | Served and journaled certificates verify with exactly q signers. Sampled proofs verify and meet the size bound. |
| `P4` | A node's served height never decreases. |
| `P6` | Outcomes, balances and supply equal those of a separate ledger model. No batch executes twice, outside its validity or without its signature. |
| `conflicting votes` | No honest validator signs two blocks in one view, or a nullify and a finalize vote that S2 excludes within a term. |
| `honest peer blocked` | No honest validator suspends another. |
| `resource bound` | Egress per second and steps per instant are bounded. Consensus state and the WAL grow only with unfinalized and unflushed views. |
| `unexpected exit` | A validator stops only for an injected disk fault, or because another process has used its key. Any panic is a failure too. |
| `N2`, `N4`, `S2`, `S3`, `L1`, `L3`, `E1`, `D1` to `D3`, `R1`, `R2`, `R4` | The [protocol rule](../docs/developers/protocol.md) holds, even where breaking it does no harm in this run. `--skip-rule-checks` turns these off. |
