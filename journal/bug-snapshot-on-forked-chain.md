# Any stall let a snapshot replace a forked chain

**Found by** a comparison of the documents, by a model.

**Symptom.** A validator with a forked chain and slow peers installed their snapshot, and served its forked blocks until backfill stopped it.

**Cause.** It gave up confirming its tip after 3 s without progress, whatever the reason.

**Fix.** It gives up only after f + 1 peers, or all that can be asked, have refused that header or timed out. During an outage of the archive, that can take 10 s instead of 3.

**Not fixed.** If no peer can supply the header, nothing shows whether the tip is an ancestor: a validator of the right chain receives the same answers. Waiting would keep it out for as long as the archive is down,
and for good if it holds the only copy of its blocks. Hiding its blocks until backfill links them would hide that copy too.

**Failed attempt.** The validator waited if the terms of its tip and its target allowed a restart with data loss between them. An independent review of that change, by a model, followed the procedure for a
backup's `retained/HEIGHT/` after such a restart: the validator never rejoined, although its tip was an ancestor. The terms also missed every restart by release 0.3.0. The change was reverted.
Only an operator's statement about the tip could separate the two cases; that is untried.

**Tests.** `slow_peers_cause_no_snapshot_on_a_forked_chain` and `validator_with_a_tip_before_a_restart_rejoins_without_the_header`. `peers_without_the_header_cause_no_snapshot_on_a_forked_chain` and
`peers_without_the_header_cause_no_snapshot_on_a_reversed_chain` are expected to fail.
