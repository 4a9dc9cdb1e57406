# Documented repetitions of a payment file were refused

**Found by** an independent review of the checks for [equal rows](equal-row-taken-for-copy.md) and [copies](copy-without-references-paid-twice.md), by a model.
Those checks introduced it.

**Symptom.** Uses for which release 0.3.0 exits with 0 exited with 1 or 8. After a kill and a new download, the results stayed `unknown` although all rows were paid.

**Cause.** The checks refused whatever resembled a new payroll or a copy, and ignored evidence that decides.

| Use | Evidence that now counts |
|---|---|
| A download after a kill | The results show an unfinished run, within an hour of it. |
| A restore from `tar` | The modification time is not later. |
| A `touch` or a second save | It is within an hour of the payment, and a note or reference has a digit. |
| Overlapping exports | The row has a UUID or a date, and equal details. |
| An extension with another VAT sum or row count | The number equals its column's sum or the row count (`title_labels.rs`). |
| An extension of a file of 0.3.0 with a total | Its titles match the stored digest with the earlier total and row count. |
| An extension or a retry with invalid bytes | The journal has a checksum of each such row's raw bytes. |
| The original file after its retries | The rejections form a chain, or the retry has only rows that this file had rejected. |
| A retry of one of two equal rows | One instruction generated both references. |
| A resumption after another host paid an equal amount | Few rows of either file recur; [those are withheld](overlapping-hosts-pay-twice.md). |
| Another program's export with equal amounts | It is undated, in another directory, and has other columns, another format and other notes. |

**Costs.** Each rule can be wrong. An equal undated payroll is `settled` and unpaid if it replaces an unfinished one within the hour, or if it has a digit and replaces one that was paid within the hour.
A file is paid again if it is exported again to another directory with other columns, another format and changed notes.

**Failed attempt.** The hour alone settled a second payroll that had only the note `Salary` and was written right after the first.

**Extensions**, as a second review by a model found, were still refused if they gained a section or a subtotal, had a row count above the header, or had an unchanged `Page 1 of 1`.
A version whose rows have UUIDs may now gain titles that start with an earlier title's first word, and equal text is always equal. For a file of 0.3.0, the sums of other columns are replaced too.
Tests: `extends_a_file_that_gains_a_section_or_a_subtotal_but_not_one_of_another_week`, `extends_a_file_of_release_0_3_0_whose_total_sums_another_column`.
Without that condition, the next section of a cumulative payroll was `settled` and unpaid: `does_not_settle_the_next_section_of_a_cumulative_payroll_with_recurring_references`.
Release 0.3.0 stored only a digest of the titles. The titles around its rows are now tried against that, and the same condition applies:
`extends_a_file_of_release_0_3_0_by_a_section`, `extends_a_file_of_release_0_3_0_by_a_subtotal_but_not_by_another_period`.

**Open.** These inputs have two meanings, with equal files, journals and chains, so they still need an option or an edit. Each test is expected to fail.

| Test | Accepting its input would |
|---|---|
| `settles_an_extended_copy_with_undated_text_references_under_another_name` | Settle, and not pay, the next payroll with employee numbers and a new employee. |
| `extends_a_file_with_undated_text_references_by_a_subtotal` | Do so if that payroll keeps its name, and the new employee has a subtotal. |
| `extends_a_file_whose_row_count_follows_a_period_word` | Do so if its footer names month 2, and it has two rows. |
| `extends_a_file_of_release_0_3_0_with_invalid_bytes` | Do so for a payroll with recurring UUIDs whose notes name the month in invalid bytes, which that release did not store. |
| `resumes_a_finished_payroll_in_a_copied_directory` | Do so for the next equal payroll, exported into a copy of the previous month's directory. |
| `pays_another_invoice_with_an_equal_amount_on_a_host_without_the_first_journal` | Pay the first invoice again from an export that repeats it, because the chain lacks notes. |
| `pays_an_approved_total_of_skipped_rows` | Pay the approved subtotal of invoices that are held. |
| `pays_a_large_first_row_with_a_total_word` | Pay the leading total of a file that has lost a row. |

**Tests.** `tests/cli/repeated_files.rs`, `refuses_no_documented_repetition_and_pays_no_retried_row_twice`, `settles_an_equal_row_with_a_uuid_or_a_date_in_any_file`,
`omits_column_sums_and_row_counts_from_the_label_of_a_total`. Expected to fail: `does_not_settle_an_equal_payroll_that_replaces_one_within_an_hour`.
