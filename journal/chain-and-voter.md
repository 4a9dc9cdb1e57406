# Separating the chain from the voter

## Problem

A follower is a node that verifies and serves the chain, but has no voting key. In release 0.4.0, one type held the ledger, the WAL and the
state machine. `Validator` had 16 fields, and seven modules read or wrote them. A follower would have needed a WAL that it never uses, or a copy of the import logic.
The restart commands already showed that cost: they opened a whole validator with a key lookup that always failed, and then read its fields.

## Options

Only the chosen option was built.

| Option | Result |
|---|---|
| Run a follower as a `Validator` that is not a member | Rejected. It needs a WAL, and a validator without a state machine never serves clients. |
| `Chain` owns an `Option<Voter>` | Rejected. Each import and epoch change would branch on the role, and the two modules would depend on each other. |
| `Chain` calls a trait before and after an import | Rejected. C11 needs the WAL sync between the check and the flush. Callbacks would hide that order, and the trait's second implementation would be empty. |
| `Validator` owns both, and `Chain` has two-phase operations | Chosen. `Chain` knows nothing of `Voter`, and each sequence is one function of about ten lines. |

Two operations have phases, because the voter acts between them:

- **Opening.** All formats are checked before the first write, and R1 compares the WAL with the stored tip before the ledger is restored.
  The order is `ScannedVoteLog`, `ChainStores`, `VoteLog`, `Chain`.
- **Import.** `check_blocks` returns `CheckedBlocks`, and only `apply_blocks` consumes that value.

`Chain::open` and `Chain::import_blocks` run the same phases without a voter. `StoppedValidator` is now a `Chain` and a `VoteLog`.

`Chain` has 5 fields, `Voter` 12 and `VoteLog` 2. One opening remains in the interface: `Chain::get_application` lends the mutable ledger
to consensus, because the simulator's faulty validators build their blocks with it.

## Evidence of equal behavior

The simulator was built before and after the change, and the SHA-256 hashes of its `--trace` output were compared. All 3,000 pairs were equal:
seeds 0 to 999 with and without `--latest-protocol`, and seeds 1,000 to 1,999 with `--unlimited-disk-loss`.

The code of eleven mutations moved. Each is first detected at the same seed, by the same check, as before:

| Mutation | First violation |
|---|---|
| `d1_messages_precede_the_sync` | seed 3: D1 |
| `d2_finalization_is_visible_before_the_sync` | seed 6: D2 |
| `d2_import_is_visible_before_the_flush` | seed 320: D2 |
| `d2_import_is_visible_without_a_finalization` | seed 6: P2 |
| `e2_epoch_starts_before_the_flush` | seed 20: R1 |
| `r1_lost_wal_is_trusted` | seed 24: conflicting votes |
| `r3_clients_are_served_during_recovery` | seed 0: P4 |
| `r4_lost_mark_is_cleared_by_an_epoch_change` | seed 0: R4 |
| `r8_reversed_wal_is_kept` | seed 30: recovery |
| `c11_transition_is_not_passed_to_consensus` | seed 1,164: P5 |
| `c11_target_is_not_passed_to_consensus` | seed 4,807: recovery |

The R4 mutation is slightly narrower now. It clears the mark only when a running state machine is replaced, because `Voter` sees no other epoch change.

Two differences are outside the traces. Log lines name the new modules as their targets. The restart commands no longer read the peers'
process IDs when the WAL is lost, since they did not use them.

## What a follower still needs

`chain_alone_imports_across_an_epoch_change_and_serves_the_state_of_a_validator` covers opening, importing and publishing. These parts are missing:

- **Authentication of blocks.** `Chain` trusts its caller, and verifies no certificate. `Synchronizer` does that. It takes an `EngineConfig`, and its
  `Import` is applied only by `Validator::apply_import`.
- **Snapshots.** `is_behind_snapshot`, `apply_snapshot` and `update_epoch` exist, but no public method runs them in sequence.
- **Sources.** Catch-up learns the peers' heights from consensus messages. A follower needs another input for `set_peer_position`, a transport identity
  that is no `ValidatorId`, and a separate download budget at its sources.
- **The incarnation.** Catch-up accepts a finalization only after a quorum of members has been connected. A follower with one source needs another
  rule for learning of a restart with data loss.
- **A rule for serving.** A validator serves only once its peers have excluded a rollback of its disk. A follower must define the argument of `publish_state`.
- **The archiver.** It releases the WAL and stores the peers' process IDs, so `Archiver::new` takes a WAL. Only the WAL's recovery calls
  `require_existing_archive` and `acknowledge_lowered_tip`.
- **The node.** Forwarding of batches without the relay's leader, readiness, a lag metric and the command itself.
