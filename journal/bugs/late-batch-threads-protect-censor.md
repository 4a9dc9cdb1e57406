# Late batch threads let a censor delay batches by 22 s

**Found by** a review of the service rule, by a model, and measured in the simulator with 13 validators.

**Symptom.** Every batch thread was up to 600 ms late. A censoring leader kept its term, and batches took up to 22.3 s.

**Cause.** The service clock multiplied every tolerance by up to 17, although only four steps of a delivery are late.

**Fix.** A thread's own lateness slows the clock at most four times. The remainder is added once, to a batch's due time and to its budget. The slowest batch of two seeds took 8.5 s, and 9.8 s with threads that are 1 s late.
No honest term failed in 12 runs with threads that are 300 to 1,000 ms late.

**Failed attempts.** Limiting the factor to five without adding the remainder failed up to four honest terms in 24 s. A factor of three with the remainder failed one in 12 runs.

**Not changed.** A T that a late majority of consensus threads has raised still multiplies the tolerances, by up to 24.

**Tests.** `censor_delays_no_batch_by_10_s_while_batch_threads_are_late`, and a further disturbance in `late_validators_suspect_no_censorship_and_relay_no_more_per_batch`.
