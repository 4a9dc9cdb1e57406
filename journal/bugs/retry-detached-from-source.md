# A retry was compared without the file that it was copied from

**Found by** an independent review of payment files, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| The retry of December's `Rent` was refused as a copy of November's, and a paid retry refused every later payroll. | Results lack the title's date, and one row is most rows of a retry. | The generated reference names the source row (`source_rows.rs`), which supplies the date. A file that preceded the source is no copy. A later file is one if it shares most rows with the source. |
| After a retry, the employee's next salary was `settled` and unpaid. | The retry counted for every later version of the file. | It counts only if one version has all payments of the other. |
| One retry of two results files paid an invoice twice. | The unpaid rows were not compared with each other. | Equal rows with references of two instructions are refused. |
| A retry without the other columns of its results repeated a payment on a second host. | Only those columns identified a retry. | The form of the reference does. |
| On a host without the journals, a retry repeated a payment if its source row had an index above 4,095, or if it combined over 64 equal rows. | Only a low index showed that a reference was generated, and only among few rows. | So does a prefix that several rows share, or whose first reference is on the chain. |

**Cost.** A retry of two periods' equal undated rows needs `--allow-duplicate`. If the source's journal is unknown, a retry is compared on its own.

**Tests.** `retries_a_recurring_row_and_pays_it_in_the_next_export`, `does_not_settle_the_next_payroll_by_a_retry_of_the_previous_one`,
`refuses_a_retry_with_equal_rows_of_two_results`, `refuses_a_retry_with_only_the_reference_of_its_results_on_another_host`,
`refuses_a_retry_of_a_paid_row_with_a_high_index_on_another_host` and `refuses_a_large_retry_with_equal_rows_of_two_results_on_another_host`.
