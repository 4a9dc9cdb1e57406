# Comparing retries through their sources paid some rows twice and refused others

An independent review of the payment file fixes, by a model, found these regressions on a network of four validators.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The next section of a dated cumulative payroll was `settled` but unpaid. | A dated file could gain titles. | Only a file with UUIDs can. | `does_not_settle_the_next_section_of_a_dated_cumulative_payroll` |
| Two retried rows in the next export were paid twice. | They counted only if most rows of their source recurred. | Two retried rows suffice. | `refuses_an_export_that_lists_two_retried_rows_again` |
| A retried invoice under the next day's title was paid twice. | Any later title date meant a new payment. | After a retry, it must be 25 days later. | `refuses_a_retried_invoice_under_a_title_of_the_next_day_or_week` |
| An approved subtotal of held rows was paid. | A value in a condition column exempted it. | The exemption is removed. | `refuses_an_approved_subtotal_of_held_rows` |
| A retry of 20,000 equal rows was refused. | One text reference in 4,096 looks generated. | Among over 64 equal transfers, only a journal shows that one is. | `accepts_a_large_retry_of_equal_rows_with_references_derived_from_text` |
| The next month was refused after a retry without the date column. | A later date required other titles. | Other details than the source's suffice. | `pays_the_next_month_after_a_retry_without_the_date_column` |
| An extension with the footer `Records = 3` was refused. | Punctuation hid the count word, and two words were missing. | Punctuation is skipped, and the words are added. | `extends_a_file_whose_footer_counts_its_rows` |

**Costs.** These now need an option or an edit: a dated file with text references that gains a title, a weekly title-dated payroll without references
for 25 days after a retried one, and an approved total of skipped rows (`pays_an_approved_total_of_skipped_rows`).

**Open**, because a recurring payment or a period has the same bytes: `refuses_an_export_that_lists_one_retried_row_without_digits_again`,
`refuses_a_retried_invoice_under_a_title_of_the_next_month`, `extends_a_file_whose_row_count_follows_a_period_word`.
