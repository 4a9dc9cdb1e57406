# A client accepted a reversed block just after the restart

**Finder.** A review of the documented limits, by a model.

**Symptom.** For about 5 s after a quick restart, one server could prove a reversed payment to any client.

**Cause.** Its certificate was still recent, or the client still relied on the validators' answer that there was no record.

**Fix.** With possible data loss, `recover sign` withholds its vote until both have aged: two clock skews and a block interval after the chain's end, and 5 s after its own report.

**Cost.** Up to 10.4 s with default parameters. Operators normally need longer between those steps.

**Not fixed.** Block time is ahead for 70 s after a restart. If a second one follows within that time, its reversed blocks stay recent for as long.
No report shows how far the time of a lost chain was ahead, and a wait for the worst case would delay every restart.

Test: `restart_ends_only_once_clients_take_the_reversed_blocks_for_old_ones`.

**Also open.** A client whose clock is behind takes a reversed block for a recent one for as long as that lag.

**Expected failure.** `one_validator_proves_nothing_with_a_stopped_chain_that_is_ahead_of_the_clock`.