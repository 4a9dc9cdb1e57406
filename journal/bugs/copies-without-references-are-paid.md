# Copies were paid again, and an old run was finished silently

**Found.** A review of the documented limits, by a model. A dated copy was paid after 120 hours, and a file with rounded references at once. A row repeated a single transfer.
An equal payroll with an old run's ID only finished that run. Tests asserted three of these.

**Cause.** The duplicate check used neither dates nor the accounts and amounts of a whole run, and the record has no transfers without a reference.

**Fix.** [Payment identity](../payment-identity.md#payments-that-return-without-their-references) has the rules and their costs. The first version broke the model's invariant that pruning changes no outcome,
because a gap hid a dated copy. Its feed also failed after a restart, because it began at a cursor without a chain's tag.

**Tests.** `refuses_a_dated_copy_after_the_window`, `refuses_a_relisted_row_with_its_date_but_pays_the_next_payroll`, `refuses_a_run_whose_references_and_run_id_have_changed`,
`refuses_a_row_that_a_single_transfer_without_a_reference_has_paid`, `refuses_to_finish_an_old_run_whose_id_an_equal_payroll_can_reuse`.

**Open.** The search for single transfers stops after 32 feed pages per payer, with a warning. Simultaneous runs of different files can both pay a row.

**Expected failure.** `refuses_a_row_that_a_single_transfer_has_paid_over_32_pages_earlier`.