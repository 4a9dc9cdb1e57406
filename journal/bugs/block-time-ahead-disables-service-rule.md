# A clock behind block time turned the service rule off

**Found by** an independent test of the consensus core, by a model.

**Symptom.** With four validators, a faulty leader proposed empty blocks for its whole term, and a transfer took 57 s. Either block time was 10 minutes ahead of all clocks, after a wrong start,
or one clock was 2 minutes behind and the leader advertised a false time to that validator alone. A large batch likewise waited 50 s at such a validator if it had no link to an honest leader.

**Cause.** Clients derive batch IDs from block time, and validators admit batches by the later of block time and their clock. The service rule judged only IDs that the clock had reached.

**Fix.** A validator whose clock is behind a block's time judges every batch that is valid in that block. A leader that lowers its timestamps to evade this falls under the ordinary rule.

**Rejected.** Judging a stale block time by q − 1 peers alone. With four validators, one faulty validator and one fast clock would then replace every honest leader.

**Test.** `leader_is_judged_while_block_time_is_ahead_of_the_clocks`.
