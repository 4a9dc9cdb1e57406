# Backfill ignored a returning peer that held part of a gap

**Found by** an independent test of the history, by a model.

**Symptom.** A gap was recorded as pruned while its only holder was down. That peer lacked the first blocks of the gap, and was never asked for the others.

**Cause.** The retry always requested the start of the oldest gap, and ran only while nothing was missing. Refused headers, and a refusal that
names no next height, stopped backfill in the same way.

**Fix.** Each peer has its own position in the gaps, for pruned blocks, for later blocks and for headers. An answer advances it; `Unavailable` does so
by at most one window. It starts over after the last gap, or a disconnection.

**Cost.** A validator with a gap that nobody can fill sends about one request per gap every 10 s.

**Not fixed.** A holder that lacks the headers between its blocks and the requester's next header cannot build a history path, so only that holder serves them. It keeps its last finalization when it installs
a snapshot, which proves them to clients. `holder_with_a_gap_in_its_headers_supplies_the_blocks_below_that_gap` is expected to fail.

**Failed attempt.** The holder's finalization served as the anchor, unless the terms suggested a restart with data loss. The requester also stored it, since no later certificate proves those blocks. That [spread a reversed chain](backfill-spreads-reversed-chain.md), and was reverted.

**Tests.** `returning_holder_supplies_the_later_part_of_an_abandoned_gap` and `headers_that_peers_refuse_without_a_next_height_do_not_block_later_blocks`.

A setting with which an operator pins the right chain could resolve the open cases. It was not tried.
