# Failed reads left a reversed certificate in the archive

**Found by** an independent test of the operator's tools, by a model, by reading the code.

**Symptom.** If reads of a reversed chain's certificate failed until its window was uploaded, the certificate was never withdrawn.

**Cause.** The writer skips an unreadable certificate, so that it cannot stop uploads, and did not return to it.

**Fix.** It records such windows after a restart block, and checks them again with its other skipped work, at least hourly, and before it prunes their headers.

**Limit.** The record is in memory. A start checks the unpruned windows again, but not one that was pruned while its certificate was still unreadable.

**Tests.** `reversed_certificate_is_withdrawn_after_an_outage_of_reads`; for the limit, `reversed_certificate_of_a_window_pruned_during_an_outage_is_withdrawn_after_a_start`, an expected failure.
