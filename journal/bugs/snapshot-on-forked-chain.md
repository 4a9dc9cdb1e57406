# Any stall let a snapshot replace a forked chain

**Found by** a comparison of the documents, by a model.

**Symptom.** A validator with a forked chain and slow peers installed their snapshot, and served its forked blocks until backfill stopped it.

**Cause.** It gave up confirming its tip after 3 s without progress, whatever the reason.

**Fix.** It gives up only after f + 1 peers, or all that can be asked, have refused that header or timed out. During an outage of the archive, that can take 10 s instead of 3.

**Without the header.** With at most f faulty validators, only a restart with data loss forks the chain, and it skips to a term that the clock determines. A validator that kept its WAL waits if the terms
of its tip and its target allow such a restart between them. The terms only ever cause a wait; they [authenticate nothing](backfill-spreads-reversed-chain.md).

**Failed attempt.** At first every validator waited. An independent review, by a model, restored a backup's `retained/HEIGHT/` after such a restart: the validator never rejoined, although its tip was an ancestor.
A restored backup has no WAL, so a validator that starts with a lost WAL now continues. By reading, that review also found that after `--above-view` any 100 terms looked like a restart; that is corrected (`terms_after_a_restart_with_above_view_show_only_a_further_restart`).

**Incomplete at first.** A second independent review, by a model, remounted a reversed disk after its replacement had voted. The validator detected the rollback and marked its WAL lost, and after a process restart
it reported reversed payments as final. A lost WAL now ends the wait only if it has no own vote (`detected_rollback_causes_no_snapshot_on_a_reversed_chain`). The warning also suggested replacing a disk
that could hold the only copy of some blocks. It now says to take a backup first. `intact_disk_from_before_a_restart_rejoins_without_the_header` is expected to fail.

**Cost.** A disk with a WAL whose tip precedes a restart, or has fewer milliseconds since the genesis than the chain has terms, waits for the archive or a replacement even if its chain is right.

**Not fixed.** A fork by more than f faulty validators, or by a restart of release 0.3.0, leaves no such mark, and a backup of a reversed chain looks like one of the right chain. Such a validator receives the same
answers as one that must rejoin. `peers_without_the_header_cause_no_snapshot_on_a_forked_chain` and `restored_backup_of_a_reversed_chain_serves_no_reversed_block` are expected to fail.

**Tests.** `slow_peers_cause_no_snapshot_on_a_forked_chain`, `peers_without_the_header_cause_no_snapshot_on_a_reversed_chain` and `restored_backup_from_before_a_restart_rejoins_without_the_header`.
Without the condition on the WAL, the last one fails because no snapshot is installed.

A setting with which an operator pins the right chain could resolve the open cases. It was not tried.

The [restart record](../restart-record.md) has since replaced parts of this, with their tests.
