# A validator that returned with a reversed chain stopped the others

**Found by** independent tests of the core and of the operator's procedures, each, by a model.

**Symptom.** After `recover sign --accept-data-loss`, a survivor that had not reported started with its old disk. Its peers exited with code 76 or stalled, and it
moved current objects of a shared archive to `replaced/`. Later audits of that archive reported `corrupt` at the first reversed window.

**Cause.** The certificates of the reversed chain still verify, and nothing ordered the two chains. The restart view was 100 terms above the reports, which a reversed
chain passes in 100 minutes. The archive compared timestamps, but the restarted chain begins with the earlier ones.

**Fix.**

- A plan that may lose data skips to one term per millisecond since the genesis ([why that origin](second-restart-below-first.md)). A term needs a sync and a round trip, so every reversed view is lower, and
  consensus ignores it. A second restart is above the first.
- Catch-up treats a finalization whose view a stored restart block has skipped as invalid data. The returning validator still detects the fork, and exits.
- A writer names the restart block in the archive, and a validator whose chain contradicts that name neither writes nor prunes. A writer that started below the
  restart block checks the certificates above its tip again later.
- The audit does not require a link from the current chain to an uncertified block of a lower view.

**Rejected.** A larger constant gap gives a second restart from the same backup the views of the first. A new validator set digest or epoch would change the proof format.

**Costs.** Releases 0.3.0 and 0.4.0 compute different restart blocks for such a plan. A validator can enter a term millions above its last finalization, so it lists at
most 1,024 missing nullifications at a time.

**At the end of an epoch.** Such a restart block does not contain the restart view, and the next epoch starts after the block's own view on both chains. The signers
could vote twice in a view, exit or stall. `sign` now records a plan that keeps every final block. Without that record, `finish` marks the WAL as lost, so the next epoch starts
with an ordinary restart, which skips the views. The cost is a second round for the operators. Dropping the block would lose its transfers. Signing its child in the same round can
leave the signers bound to a block for which the next set has no quorum.

**A block that removes a signer.** The next set then can have more than f lost members, which needs a restart like any such loss. A member that reported can still sign after the others have
finished, and a second restart loses nothing: `lost_member_signs_after_a_restart_block_that_removes_a_signer_is_final`, `second_restart_loses_nothing_after_a_restart_block_that_removes_a_signer`.

**Not fixable.** A validator below the restart block that reaches only a survivor receives the same messages as in step 1 of a restart, where it must copy that survivor's chain
(`validator_below_the_restart_block_does_not_adopt_the_reversed_chain` is expected to fail). It serves and signs nothing: at most f validators have not signed, so its recovery needs the answer of a signer,
which counts only in the restart view (`validator_below_the_restart_block_neither_serves_nor_extends_the_reversed_chain`). Its disk must then be replaced.

**After a restart by release 0.3.0.** That restart skipped only 100 terms. A finalization of a longer reversed chain is then above the restart view, and is the same evidence as a fork by more than f faulty validators,
for which a validator must stop. A peer that sends one therefore still stops an honest validator. Only an operator's pin could separate the two cases; that is untried.
`reversed_finalization_above_a_small_view_gap_stops_no_validator` is expected to fail, and `reversed_finalization_from_a_faulty_peer_stops_no_validator` covers a restart by this release.

**Tests.** `validator_that_returns_with_a_reversed_chain_stops_only_itself`, `restart_with_data_loss_is_above_every_view_of_the_reversed_chain`,
`restart_with_data_loss_at_the_end_of_an_epoch_skips_the_reversed_views`,
`reversed_chain_leaves_the_archive_and_its_validator_writes_nothing_more`, `passes_an_archive_whose_last_windows_a_restart_has_reversed`.

The [restart record](../restart-record.md) has since replaced parts of this, with their tests.
