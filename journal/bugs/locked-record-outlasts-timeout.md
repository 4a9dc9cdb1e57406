# A payment outlasted `--timeout-s` while its record was locked

**Finder.** An independent test of timeouts and lost archives, by a model.

**Symptom.** With `--timeout-s 3`, a single payment ran for over 100 s while another process held a write transaction.

**Cause.** The command opened and closed its outbox outside the deadline.

**Fix.** The deadline covers both. A timeout while opening gives exit code 4, because the other process can be an attempt of the same payment.
Closing gets at least 2 s, and its timeout is only a warning: the next command reads unsaved payments from the feed.

Test: `the_timeout_ends_a_payment_whose_record_is_locked`. Its lock blocks closing; no test blocks opening.
