# A daily file that is paid a day late is refused

**Found by** an independent test of payment files, by a model.

**Symptom.** A daily file with a recurring row is paid a day after its date. The next one is refused as a duplicate.

**Cause.** A dated row matches every payment after its date, even one whose own row had an earlier date.

**Fix.** A registration states the latest date of its rows, in the last four bytes of its `original_reference`. Beyond the window, a row ignores the payments of runs that have only earlier dates.

**Limit.** A run of release 0.5.0, under a protocol version below 5, or with an undated row states no date. The file after such a late run needs `--allow-duplicate`.

**Tests.** `pays_daily_files_that_are_each_a_day_late`, `pays_the_next_date_after_a_late_run_but_no_date_twice`.
