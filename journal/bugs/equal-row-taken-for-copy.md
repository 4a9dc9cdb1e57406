# A new payment that equals an earlier one was taken for a copy

**Found by** a review of payment files, and confirmed by an independent test of payments, by a model. An independent test of the clients, by a model, added
the cases with retries, totals, exchanged columns and encodings.

**Symptom.** `RENT` in February's file was `settled` by January's transfer, with exit code 0. So was a whole payroll with equal rows, under a new name or written over the old one.

**Cause.** Equal details confirmed a row, whatever the rest of its file was. The first fix required all paid rows of the earlier file, which a payroll has. Details also
compared as equal although they differed: a total lost all its numbers, including `11.2026`; values were compared without their columns; and invalid bytes all became U+FFFD.

**Fix.** A row without a date or UUID is `unconfirmed` in any other file that keeps the earlier one's order, and the message names that file. So it is if each
file has payments that the other lacks. The journal stores the modification time and digest of each input that it ran, so a finished file that was written again
is refused, with [exceptions](documented-reruns-refused.md). Runs of earlier releases are judged by the journal's modification time. A total keeps every number but its amount and row count.

**Further cases,** from an independent review of that fix, by a model. A payroll that differed only in the amount of a skipped row counted as saved again; the journal's digest
now covers it. A retry without the other columns of its results had a text reference as a UUID, so any transfer settled it; a UUID of version 8 now always counts as text.
Tests: `refuses_a_new_export_that_differs_only_in_its_skipped_rows`, `does_not_trust_a_text_reference_that_was_copied_from_results_as_a_uuid`.

**Costs.** A plain copy of a file with undated text references, and a finished file that a job generates again, need `--accept-already-paid`.

**Failed attempt.** Making every other file `unconfirmed` broke a documented case: a sorted copy must exit with 0.

**An unfinished file and another order** were exempt at any age, so next month's payroll was `settled` if it replaced a killed run's file or was sorted differently. Both exemptions now end an hour after the
last run or the payment. A sorted copy of an earlier release's file stays exempt: without that, two compatibility tests of documented use failed.
Tests: `does_not_settle_an_equal_payroll_that_replaces_an_unfinished_one`, `does_not_settle_an_equal_payroll_that_replaces_a_partly_paid_one`,
`does_not_settle_a_later_payroll_that_has_the_previous_rows_in_another_order`.

**Open, and why no rule decides it.** A run observes the input's path, bytes and modification time, the journals and the chain. In each pair below, all of these are equal, and only the user's intent differs.
The manual of release 0.3.0 promises exit code 0 for the first history, and states that a reference never recurs, so a rule that fails for the second also breaks that promise.

| Paid | Then | Documented history | Unpaid history |
|---|---|---|---|
| `a.csv` with `X-1` | `a.csv` with `X-1`, `X-2`, at any later time | A list of invoices gains one. | The payroll gains an employee. |
| A row with a UUID, or with a reference and a date | The equal row in any file | Two exports overlap. | The UUID is an employee's, or the date was not updated. |
| `a.csv` with `X-1`, `X-2` | The same or sorted rows, a minute later | The file was saved, sorted or downloaded again. | The user pays two months in succession. |

**Tests.** `tests/cli/equal_files.rs`, `settles_no_equal_new_payroll_and_pays_no_copy_on_another_host`, `does_not_settle_an_equal_undated_row_of_an_otherwise_different_file`,
`keeps_the_period_of_a_total_but_not_its_amount_or_row_count`. Expected to fail: `does_not_settle_an_undated_payroll_that_extends_the_previous_one_under_its_name`,
`does_not_settle_an_undated_payroll_that_has_the_previous_rows_in_another_order`, `does_not_settle_an_equal_payroll_whose_uuids_or_dates_recur`, `does_not_settle_an_equal_payroll_that_replaces_one_within_an_hour`
