# Dates made a retried invoice new, and never made an undated payment old

**Found by** an independent test of the clients, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One undated file without references refused its recurring payments permanently, also with new dates and references. | No date was later than an absent one. | The time of the payment counts, from the payment record. A file that can still pay the row has none. | `pays_a_row_that_is_dated_after_the_payment_of_an_undated_one`, `pays_the_next_month_of_one_row_after_a_retry_without_the_date_column` |
| A retry and the next day's export both paid an invoice, in either order. | The period after a retry covered only dates in titles, and only retries from results. | It covers date columns, and any row with the content and date of a rejected one. | `pays_a_retried_invoice_once_that_a_later_export_lists_with_its_own_date`, `refuses_a_retry_of_one_invoice_from_the_results_of_two_days` |
| `03/11/2026` and `04/11/2026` counted as a month apart. | Only the earliest readings were compared. | The closest pair counts. | `refuses_a_retried_invoice_if_any_reading_of_its_dates_is_close` |
| Two retried rows were paid again if two files had them rejected. | They were counted per source. | They are also counted over all sources. | `refuses_retried_rows_of_two_files_only_until_a_later_file_has_paid_them` |
| Two retried standing orders refused every later month. | The rule had no end. | It ends when a later file has paid an equal row. | `pays_two_retried_standing_orders_again_once_a_later_file_has_paid_them` |
| A rejected row with a reference stayed rejected under a later date. | Only its accounts and amount were compared. | A later date in a new version is another attempt. | `sends_a_rejected_row_again_whose_date_is_later_in_a_new_version` |
| After an upgrade, each retry of a salary was refused if release 0.3.0 had paid an equal retry. | Only this release's rows counted as compared with the retry's source. | So does a row whose batch precedes the payments that the source was compared with. | `retries_a_recurring_row_after_release_0_3_0_has_paid_an_equal_retry` |

An independent review of these fixes, by a model, found more. They had introduced the first three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An invoice was paid again after a retry without its date. | The retry needed the rejection's date. | No date matches any. | `refuses_an_invoice_whose_retry_was_copied_from_the_input_without_its_date` |
| So was one after a retry without its reference. | Only rejections without references counted. | Either row may lack it. | `pays_a_rejected_row_once_whose_retry_lacks_its_reference` |
| After a retry of two rows, three weekly files with other notes were refused. | A date in the retry's period counted as an equal one. | A later date with another note is new. | `pays_the_weeks_after_a_retry_whose_dates_and_notes_differ` |
| An invoice was paid again after a retry with a new date. | As in the first case. | The first payment after a rejection is a retry, if its file has only rejected rows. | `refuses_an_invoice_whose_retry_has_a_new_date_but_no_later_period` |
| The refusal of `01/12/2026` after a retry of `01/11/2026` named only `--allow-duplicate`. | | It names `date_order`, which suffices. Without that, the dates can be January 11 and 12. | `names_date_order_if_it_makes_the_month_after_a_retry_new` |

Taking any row that follows a rejection for a retry would, by analysis, refuse the weekly payrolls after each rejection. So a retry with a new date stays unrecognized if its file has other rows, or if an export with an earlier date has paid
the row first: the next week's payment leaves the same files. Expected to fail: `refuses_a_retry_with_a_new_date_after_an_export_has_paid_its_invoice`, `refuses_an_export_after_a_retry_with_a_new_date_among_other_rows`.
An undated row that stays `unconfirmed` after another host's payment still refuses equal dated rows: `pays_the_next_month_of_an_undated_row_that_another_host_has_paid`. No fix was tried.

A second independent review, by a model, found that the third fix paid two retried invoices again if the export had a changing column, such as `2 days overdue`. [Another note now makes such rows new only if no value with a digit recurs](relisted-rows-paid-twice.md).
The fourth fix takes the day after a rejected daily file for its retry, and refuses the third day: `pays_the_daily_files_after_a_rejected_day_that_was_not_retried`. It is expected to fail.

**Failed attempt.** A first version ended a retry's period at any later payment of its accounts and amount, so another invoice with an equal amount removed the protection.
The notes must now be equal too: `refuses_a_retried_invoice_until_a_later_file_has_paid_that_note`.

**Costs.** A new file reads the stored rows once more, or twice if one with its content was rejected. The first weekly payroll without references after a retry needs `--allow-duplicate`, and so does the first month after
two retried standing orders. Without `date_order`, so does `01/12/2026` after a retry of `01/11/2026`.

**Open, and why no rule decides it.** After `Rent` is rejected and retried, the next export has `Rent` again: either the same open item, or the next month's rent. So it is with `Contract 17` under a date one month later.
The files, the journals and the chain are equal in both histories, and release 0.3.0 pays the recurring payment. Expected to fail: `refuses_an_export_that_lists_one_retried_row_without_digits_again`,
`refuses_a_retried_invoice_under_a_title_of_the_next_month`.
