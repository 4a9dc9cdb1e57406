# A validator that returned with a reversed chain stopped the others

**Found by** independent tests of the core and of the operator's procedures, each, by a model.

**Symptom.** After `recover sign --accept-data-loss`, a survivor that had not reported started with its old disk. Its peers exited with code 76 or stalled, and it
moved current objects of a shared archive to `replaced/`. Later audits of that archive reported `corrupt` at the first reversed window.

**Cause.** The certificates of the reversed chain still verify, and nothing ordered the two chains. The restart view was 100 terms above the reports, which a reversed
chain passes in 100 minutes. The archive compared timestamps, but the restarted chain begins with the earlier ones.

**Fix.**

- A plan that may lose data skips to one term per millisecond since the genesis ([why that origin](bug-second-restart-below-first.md)). A term needs a sync and a round trip, so every reversed view is lower, and
  consensus ignores it. A second restart is above the first.
- Catch-up treats a finalization whose view a stored restart block has skipped as invalid data. The returning validator still detects the fork, and exits.
- A writer names the restart block in the archive, and a validator whose chain contradicts that name neither writes nor prunes. A writer that started below the
  restart block checks the certificates above its tip again later.
- The audit does not require a link from the current chain to an uncertified block of a lower view.

**Rejected.** A larger constant gap gives a second restart from the same backup the views of the first. A new validator set digest or epoch would change the proof format.

**Costs.** Releases 0.3.0 and 0.4.0 compute different restart blocks for such a plan. A validator can enter a term millions above its last finalization, so it lists at
most 1,024 missing nullifications at a time.

**Limits.** A validator below the restart block cannot tell the chains apart; at most f have not signed it (`validator_below_the_restart_block_does_not_adopt_the_reversed_chain` is expected to fail).
Requiring f + 1 sources would keep a final block from spreading when only one validator holds it. If the restart block is the last of its epoch, both chains
use the same views in the next one (`restart_with_data_loss_at_the_end_of_an_epoch_skips_the_reversed_views` is expected to fail): the first view of an epoch follows from its predecessor's last header, which is a rule of the protocol.

**Tests.** `validator_that_returns_with_a_reversed_chain_stops_only_itself`, `restart_with_data_loss_is_above_every_view_of_the_reversed_chain`,
`reversed_chain_leaves_the_archive_and_its_validator_writes_nothing_more`, `passes_an_archive_whose_last_windows_a_restart_has_reversed`.
