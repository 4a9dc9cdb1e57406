# An edited or moved copy without references was paid again

**Found by** an independent test of payments, by a model; further cases by a review of the fix, and by the seeded test.

**Symptom.** Only a copy with exactly the same payments, in the same directory, was refused.

**Cause.** Journals had only digests of whole files.

**Fix.** Rows are compared with those in the state directory's [journal](payment-file-history.md) copies. The first version
missed descending dates, repeated column names, `NOTPROVIDED`, a changed status, and files of 0.3.0 without results. A host
that sees no journal of the file still pays it again.

**Tests.** `refuses_an_edited_copy_without_references_in_any_directory`,
`refuses_an_identical_copy_with_descending_dates_or_repeated_column_names`,
`refuses_a_copy_that_loses_or_gains_its_references`, `refuses_an_edited_copy_of_a_file_without_references_or_results`.
Expected failure: `refuses_a_copy_without_references_on_a_host_without_its_journal`
