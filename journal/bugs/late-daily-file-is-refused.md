# A daily file that is paid a day late is refused

**Found by** an independent test of payment files, by a model.

**Symptom.** A daily file with a recurring row is paid a day after its date. The next one is refused as a duplicate.

**Cause.** A dated row matches every payment after its date, even one whose own row had an earlier date.

**Open.** No fix was tried.

**Expected failure.** `pays_daily_files_that_are_each_a_day_late`.