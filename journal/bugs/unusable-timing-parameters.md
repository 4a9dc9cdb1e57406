# Accepted timing parameters failed on an idle network

Found by independent tests of consensus and of the operator's tools, by models.

**Symptom.** With `max_clock_skew_ms = 100` and one shared clock, 40 honest terms failed in 30 s. With `batch_ttl_ms = 500` and
`block_interval_ms = 0`, up to 8 of 25 transfers expired. Both values are permanent, and `genesis assemble` accepted them.

**Cause.** Validators advertise whole seconds, so a leader's timestamp can lag by 999 ms less the permitted skew. A batch with the current time
was then not yet valid, which the service rule counted as an omission. The bound on `batch_ttl_ms` ignored that an idle network proposes
every 400 ms, whatever `block_interval_ms` is.

**Fix.** No leader owes a batch that this lag can have made invalid, and the latency budget includes the lag. The ceremony and
`governance propose` also require four views of that interval.

**Rejected.** A minimum skew of 1,000 ms was tried first. It does nothing for existing networks, where the value is permanent.
Adding the skew to four idle views refused a `batch_ttl_ms` of 8,000 with blocks of 10 ms, which works and which 0.3.0 accepted.
Adding one idle interval to the old bound was too little: at that minimum, 900 ms, 1 of 25 transfers expired on a busy machine. None did at 1,200, 1,500 or 1,800 ms.

**Cost.** With a skew below 1,000 ms, a batch with the current time still waits for up to the difference, and a censor gains as much.

**Tests.** `timestamp_may_lag_by_the_clock_resolution_whatever_the_permitted_skew`, `batch_ttl_must_cover_the_block_interval_of_an_idle_network`,
`margin_for_the_default_skew_covers_an_idle_network`.
