# A payroll whose month was in a title was settled without being paid

**Found by** an independent test of payments, by a model; further cases by a review of the fix.

**Symptom.** February's rows were reported as `already_paid`, with exit code 0.

**Cause.** Results have no titles, and a title's date was checked but not applied to the rows.

**Fix.** Manifests have the titles, and the labels of totals. A title's date is that of the rows. If an earlier release's
titles are unknown, the row is `unconfirmed`. An extended export with a new timestamp in its title now needs
`--accept-changed-details`.

**Tests.** `refuses_recurring_references_under_other_titles`,
`does_not_settle_a_row_under_a_title_that_an_old_run_did_not_store`
