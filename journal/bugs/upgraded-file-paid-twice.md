# An unfinished file of an earlier release was resumed after its copy was paid

**Found by** an independent test of the clients, by a model.

**Symptom.** Release 0.3.0 or 0.2.0 left a file without references unfinished. After the upgrade, a copy was paid on another host or from another directory. The first file then resumed, and paid every row again.

**Cause.** A resumed file is compared with the payments after the position in its journal. Earlier releases stored none, so it was not compared at all.

**Fix.** The comparison starts at the earliest of the input's modification times, the journal's creation time and the time of its first batch.
Starting at genesis would refuse each unfinished payroll because of the previous month's.

**Tests.** `does_not_resume_a_file_of_release_0_3_0_whose_copy_was_paid`, `does_not_resume_a_file_of_release_0_2_0_whose_copy_was_paid`, `resumes_a_file_of_release_0_3_0_whose_equal_predecessor_was_paid_before_it`.

**Costs and limits, by analysis.** Such a file needs `--allow-duplicate` if another file has paid equal accounts and amounts since its input was written, even with other notes.
`--check` omits this comparison for a journal with batches of release 0.1.0 or 0.2.0.

**Open.** An independent review, by a model, paid a file of release 0.3.0 twice: its directory was copied with `cp -r` after the other payment, so every file time was too late. After `cp -a`, and for releases 0.1.0 and 0.2.0, the file is refused.
Expected to fail: `does_not_resume_a_file_of_release_0_3_0_that_lost_its_times_after_its_copy_was_paid`.

**Failed attempt.** The comparison started at the journal's `previous_height`, which a copy retains. That test then passed, but the height is 0 for a file without references, so an equal earlier month refused the file:
`resumes_a_file_of_release_0_3_0_whose_equal_predecessor_was_paid_before_it` and `resumes_a_file_of_release_0_3_0_that_lost_its_times_after_its_equal_predecessor_was_paid` failed.
By analysis, failing closed only for a copied directory would still fail the latter. The journal has no time of the run and no batch, and its ID is random, so if no row was paid, the directory does not show whether the other payment preceded the run.
The host's outbox record was not tried as evidence; it does not accompany a directory to another host.
