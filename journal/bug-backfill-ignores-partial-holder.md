# Backfill ignored a returning peer that held part of a gap

**Found by** an independent test of the history, by a model.

**Symptom.** A gap was recorded as pruned while its only holder was down. That peer lacked the first blocks of the gap, and was never asked for the others.

**Cause.** The retry always requested the start of the oldest gap, and ran only while nothing was missing. Refused headers, and a refusal that
names no next height, stopped backfill in the same way.

**Fix.** Each peer has its own position in the gaps, for pruned blocks, for later blocks and for headers. An answer advances it; `Unavailable` does so
by at most one window. It starts over after the last gap, or a disconnection.

**Cost.** A validator with a gap that nobody can fill sends about one request per gap every 10 s.

**A holder with a gap in its headers.** It could not build a history path to the requester's next header, so nobody regained its blocks. That also hid the blocks of a backup's `retained/`
from all validators but the one that restored it. After `Unavailable`, the requester now asks that peer for a finalization, and uses its header as that peer's anchor. A validator keeps its last
finalization when it installs a snapshot, so the anchors reach its old tip. A finalization of a reversed chain verifies too, so it counts only if the
[terms](bug-snapshot-on-forked-chain.md) exclude a restart before the next stored header. Storing the anchor as a header was rejected: a pruned window cannot take one, and a faulty peer could split the gaps without bound.

**Limits.** No hash links such blocks to the chain. A quorum of retired keys could forge them, as it can forge the transitions that an empty validator downloads. The latest certificate cannot prove them.

**Tests.** `returning_holder_supplies_the_later_part_of_an_abandoned_gap`, `headers_that_peers_refuse_without_a_next_height_do_not_block_later_blocks`,
`holder_with_a_gap_in_its_headers_supplies_the_blocks_below_that_gap` and `finalization_of_a_reversed_chain_authenticates_no_block_in_a_gap`.
