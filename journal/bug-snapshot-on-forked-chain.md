# Any stall let a snapshot replace a forked chain

**Found by** a comparison of the documents, by a model.

**Symptom.** A validator with a forked chain and slow peers installed their snapshot, and served its forked blocks until backfill stopped it.

**Cause.** It gave up confirming its tip after 3 s without progress, whatever the reason.

**Fix.** It gives up only after f + 1 peers, or all that can be asked, have refused that header or timed out. During an outage of the archive, that can take 10 s instead of 3.

**Without the header.** Waiting would keep an intact validator out for as long as the archive is down, and for good if it holds the only copy of its blocks. Hiding its blocks until
backfill links them would hide that copy too. With at most f faulty validators, only a restart with data loss forks the chain, and it skips to a term that the clock determines. The validator
now waits exactly if the terms of its tip and its target allow such a restart between them.

**Cost.** A validator whose tip precedes a restart, or has fewer milliseconds since the genesis than the chain has terms, waits for the archive or a replaced disk even if its chain is right.

**Not fixable.** A fork by more than f faulty validators, or by a restart of release 0.3.0, leaves no such mark. That validator receives the same answers as the holder in
`holder_with_a_gap_in_its_headers_supplies_the_blocks_below_that_gap`, which must rejoin. `peers_without_the_header_cause_no_snapshot_on_a_forked_chain` is expected to fail.

**Tests.** `slow_peers_cause_no_snapshot_on_a_forked_chain`, `peers_without_the_header_cause_no_snapshot_on_a_reversed_chain`.
