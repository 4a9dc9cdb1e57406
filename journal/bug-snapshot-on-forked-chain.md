# Any stall let a snapshot replace a forked chain

**Found by** a comparison of the documents, by a model.

**Symptom.** A validator with a forked chain and slow peers installed their snapshot, and served its forked blocks until backfill stopped it.

**Cause.** It gave up confirming its tip after 3 s without progress, whatever the reason.

**Fix.** It gives up only after f + 1 peers, or all that can be asked, have refused that header or timed out. During an outage of the archive, that can take 10 s instead of 3.

**Not fixed.** If no peer can supply the header, nothing shows whether the tip is an ancestor. Waiting would keep an intact validator out for as long as the archive is down, and for good if it
holds the only copy of its blocks. Hiding its blocks until backfill links them would hide that copy too. `peers_without_the_header_cause_no_snapshot_on_a_forked_chain` is expected to fail.

**Test.** `slow_peers_cause_no_snapshot_on_a_forked_chain`.
