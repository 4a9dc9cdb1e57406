# A dated row is paid again from results, or with a later time of day

**Found by** an independent test of the latest fixes of payment files, by a model.

**Symptom.** Both cases follow the duplicate window, and release 0.5.0 has them too. A rejected row that a single transfer had paid was paid again with `--from-results`. A row that was paid on its date was paid again with the time 23:59:59.

**Cause.** `get_results_role` ignores the column of the date. The search in `duplicates.rs` starts at the row's instant, not at its day.

**Open.** No fix was tried, and no test shows it.
