# Accepted timing parameters failed on an idle network

Found by independent tests of consensus and of the operator's tools, by models.

**Symptom.** With `max_clock_skew_ms = 100` and one shared clock, 40 honest terms failed in 30 s. With `batch_ttl_ms = 500` and
`block_interval_ms = 0`, up to 8 of 25 transfers expired. Both values are permanent, and `genesis assemble` accepted them.

**Cause.** Validators advertise whole seconds, so a leader's timestamp can lag by 999 ms less the permitted skew. A batch with the current time
was then not yet valid, which the service rule counted as an omission. The bound on `batch_ttl_ms` ignored that an idle network proposes
every 400 ms, whatever `block_interval_ms` is.

**Fix.** The ceremony requires a skew of 1,000 ms, and uses at least 400 ms as the interval; so does `governance propose`. For existing networks
with a smaller skew, no leader owes a batch that this lag can have made invalid.

**Limit.** On such a network, those batches still wait for up to a second, which counts against their latency budget.

**Tests.** `timestamp_may_lag_by_the_clock_resolution_whatever_the_permitted_skew`, `batch_ttl_must_cover_the_block_interval_of_an_idle_network`,
and the refusal of 999 ms in `crates/saltmarsh/tests/governance/ceremony.rs`.
