# A total row was paid

**Found** by an independent test of payment files, by a model. `Total,0,3,70.00`, with the debit account and the number of payments,
paid 70.00 to account 3 if it preceded the payments, or if a payment was missing.

**Cause.** The label of a row with two accounts counted only if its amount equalled the sum above it, so a total was
paid exactly when it should have revealed an error. `does_not_pay_a_total_that_has_numbers_in_both_account_columns` asserted that
behavior; it now asserts the refusal.

**Fix.** `payment_file/total_candidates.rs` refuses a row with a label that is only a word for "total", whatever its
amount. An independent test of that rule paid `Total January` in a file that had lost a row, so a first or last row with such a word
is now refused if it is at least the sum of two or more others. It also refuses a row that equals the sum above it, or a first row that equals the sum below it, if it has two of three
features: such a word anywhere, the count as its payee, and a sum of several rows. A row that matches a mapping's total is
checked or refused, unless that pattern's real totals lack a payee. The cost is that a payee named only `Total` needs a longer name.

**Tests.** `refuses_a_total_with_both_accounts_at_any_position`.

**Subtotals per payee** were still paid, as an independent test of the clients, by a model, found. With a first group of one row, `Total ACME` had too few features, and then no later sum matched.
A row with a total word is now refused if it equals the sum of its payee's adjacent rows, above or below it. Test: `refuses_a_subtotal_of_the_payments_to_one_payee`.

An independent review of that fix, by a model, paid subtotals that included skipped rows, and those of a payee named `Total Energies`, and had `Remaining sum of order 7` refused after an equal deposit.
A group now has its skipped rows, and a subtotal is a row with more total words than the rows that it sums. After a single row, `sum` between other words does not count.
Test: `refuses_a_subtotal_with_skipped_rows_or_of_a_payee_with_a_total_word`.

A second review by a model paid `Vendor sum ACME` after one invoice, subtotals in a summary below all rows, and `GrandTotal`, and had `Lump sum` and an approved total of skipped items refused.
`sum` now names a payment only after a word such as `remaining` or `lump`, and a labeled row is also compared with all rows of its payee.
Tests: `refuses_a_subtotal_with_an_inner_sum_word_or_in_a_summary`, `pays_a_lump_sum_and_a_remaining_sum`.

**No list of words decides every label,** so `unlabeled_totals.rs` decides by the amounts. A row is refused if it sums the rows above it, below it or of its payee, has one of their payers, and the sum is at
least 100 times their greatest common divisor. A payee's subtotal counts only if most payees with several rows have one; a word such as `Outstanding sum` counts if every payee has it.
A first version accepted any payer, and refused `246.00` above `20` and `226.00` from three accounts in the seeded test of exports.
The cost is that a payment which equals such a sum by chance needs a `Total` row or another file.
Tests: `refuses_a_total_with_any_label_whose_amount_is_no_coincidence`, `pays_a_row_that_funds_or_forwards_the_sum_of_others_or_equals_it_by_chance`.

**Open.** Three invoices of 10, 20 and 30 have the bytes of two and their total under an unknown label. Two equal installments to one of several payees have those of an invoice and its subtotal.
Expected to fail: `refuses_a_subtotal_of_one_invoice_that_is_labeled_as_an_outstanding_sum`, `refuses_a_total_with_both_accounts_and_an_unknown_label`, `pays_a_large_first_row_with_a_total_word`, `pays_an_approved_total_of_skipped_rows`.

**A paid file was refused** after an upgrade if a row equaled the sum of the others, as an independent review, by a model, found. The rule for any label now applies only while a row is unpaid:
`refuses_a_row_that_sums_the_others_only_while_the_file_is_unpaid`. An unfinished file stays refused, because that row can be a total.
