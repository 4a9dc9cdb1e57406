# One false report let a wrong clock set the restart's time

**Found by** an independent reading of the restart's code, by a model.

**Symptom.** With every intact report outdated, one clock that was an hour behind lowered the restart's view and time by an hour.

**Cause.** The median omitted outdated reports, and one lost report with an unknown process makes all intact ones outdated.

**Fix.** The plan takes the later of that median and the median of all reports.

**Test.** `wrong_clock_does_not_change_the_restart_view_although_the_other_reports_are_outdated`.

**Open.** If more than f clocks are behind, both medians are too low.

**Expected failure.** `later_restart_has_a_higher_view_although_most_clocks_are_behind`.