# A retry and an export that lists its row again were compared in only one order

**Found by** an independent test of the latest fixes, by a model. The third case was a known issue.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An export paid two rejected invoices with a later date and another age. Their unchanged retry paid them again. | A recurring value with a digit counted only if the retry was paid first. | One rule covers both orders. | `refuses_an_export_of_retried_invoices_with_a_changing_column` |
| After one retry, weekly wages with `Plant 2` were refused for 25 days, even after `--allow-duplicate`. | Only a payment with all notes equal ended the refusal, and the week number differed. | A payment with the recurring values ends it. | `refuses_the_number_of_a_retry_only_until_a_later_file_has_paid_it` |
| One such invoice, or a minority of the rows, was paid twice. | The rule needed most rows of a file. | One row suffices, as with equal notes. | `refuses_an_export_of_one_retried_invoice_with_a_changing_column` |
| A resumed export paid an invoice that another host had retried under its own UUID. | A resumption considered only generated references. | It repeats the comparison of a new file, for the rejected rows that have settled since. | `does_not_resume_an_invoice_that_another_host_has_retried_under_its_own_reference`, `does_not_resume_a_retried_invoice_that_follows_another_one_with_its_amount` |

An independent review of those fixes, by a model, found two more.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A retried invoice was paid again after arrears, or another invoice, with its amount. | Any later file ended the refusal. | The payment's date must also lie between those of the two rows, and no recurring value may be in a renamed column. | `refuses_an_export_of_a_retried_invoice_after_another_payment_of_its_amount` |
| A retry with its own reference and an export without one both paid an invoice. | A retry with a reference counted as recognized by the chain. | That requires a reference in both rows. | `pays_an_invoice_once_whose_retry_has_its_reference_and_whose_export_has_none` |

**Costs.** Weekly rows without references that have a constant number, such as an employee's, need `--allow-duplicate` once per retry: for the next week's file, or for the retry if that file was paid first.
A company code or an equal row number has the same effect. A resumed file withholds every row with the accounts and amount of a match.

**Open.** Each has a test that is expected to fail.

| Case | Why | Test |
|---|---|---|
| The first week after a retry is refused if its rows have a constant number. | `Plant 2` beside `Wages week 2` leaves the same files as a second export of `Salary 01/2020` beside `Run 2`. Accepting it would pay that payroll twice. | `pays_the_week_after_a_retry_whose_rows_have_a_constant_number` |
| A file with only references, of release 0.3.0, or before a late retry does not end that refusal. | Files are ordered by heights, which some lack. Dates alone were tried, and paid an invoice again in a random comparison of builds. | `pays_the_week_after_a_retry_that_followed_the_second_week` |
| A retried row with a changed column and no recurring digit is paid twice. | The next week's wages leave the same files. | `refuses_an_export_of_a_retried_row_without_digits_with_a_changing_column` |
| A resumed file with only references pays a row that another host has retried under a generated one. | Its journal has no chain position, and the reference has changed. No fix was tried. | `does_not_resume_an_invoice_with_a_reference_that_another_host_has_retried_without_one` |
| A dated row is refused soon after an undated one whose accounts and amount were once rejected. | The undated row can be a retry with a shortened note. | `pays_a_dated_rent_after_an_undated_one_whose_amount_was_once_rejected` |
| The next week's file without references is refused beside an equal one with references. | A copy without its references and with a new date leaves the same files. | `pays_the_next_week_without_references_beside_an_equal_file_with_references` |
