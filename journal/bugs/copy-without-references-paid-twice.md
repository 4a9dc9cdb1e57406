# An edited or moved copy without references was paid again

**Found by** an independent test of payments, by a model; further cases by a review of the fix, by the seeded test, and by an independent test of the clients, by a model.

**Symptom.** Only a copy with exactly the same payments, in the same directory, was refused.

**Cause.** Journals had only digests of whole files.

**Fix.** Rows are compared with those in the state directory's [journal](../payment-file-history.md) copies. The first version
missed descending dates, repeated column names, `NOTPROVIDED`, a changed status, and files of 0.3.0 without results. It also paid a copy again:

| If | Now |
|---|---|
| The host had no journal of the file | Generated references share a prefix, so the payment record shows each unknown file's accounts, amounts and times. A file is compared with those when it starts and when it resumes. |
| A title differed, such as the export's time | Titles make no row new. |
| A column was renamed | Its values are compared with those of each column that the file lacks. |
| All notes differed | The same payments are refused in any directory, unless their dates are later. |
| A cumulative export gained a section with a later date | Each row had the file's latest title date, and now has its section's. |
| An earlier release's results were moved | Unknown details count as equal. |
| Two files had one row rejected, and both were retried | A generated reference that was copied from results counts as absent. |
| One retry combined two results files | One row from a file exempted all rows from the comparison with it. Only rows with one prefix are now exempt from each other. |
| Another host or `transfer --reference` paid a rejected row | The journal's rejection counted. The references of matching rejected rows are now looked up. |
| Another host's export paid a row before its retry | A retry continues the comparison of its source with the payment record. |
| A running number differed | A column that numbers the rows from 1 makes no row new. |
| A section had only skipped rows | Its date went to the adjacent section. Titles are now ordered by line, for each pattern. |
| A restart with data loss put another host's copy at a lower height | A resumed file compares the payments with a later height or a later block time. |

An independent review of the fix, by a model, found the last six.

**Costs.** A file with unreferenced rows reads the whole payment record. After a million payments, a file of one row took 1.2 to 1.6 s instead of 0.4 to 0.5 s
(three alternating runs of development builds, at a load average of 70). An undated payroll that differs from the last one only in its title, or only in its notes,
needs `--allow-duplicate` or a date in any directory. So does one whose predecessor was paid on another host.

**Open.** See [overlapping runs](overlapping-hosts-pay-twice.md). A copy with other notes cannot be decided. After `Wage` rows of 1 and 2, one user corrects the notes and adds a row, and
another exports the next payroll with other notes and a new employee. The journals, the chain and the new file can be equal in every byte, and the second file must be paid: notes such as `Salary January` are all that
separates two undated payrolls. The same holds for another program's export with equal amounts, which release 0.3.0 pays from another directory.

**Tests.** `refuses_an_edited_copy_without_references_in_any_directory`,
`refuses_an_identical_copy_with_descending_dates_or_repeated_column_names`,
`refuses_a_copy_that_loses_or_gains_its_references`, `refuses_an_edited_copy_of_a_file_without_references_or_results`,
`gives_each_section_the_date_of_its_own_title`, `tests/cli/equal_files.rs` and `tests/cli/repeated_files.rs`.
Expected failure: `refuses_an_undated_copy_with_other_notes_and_other_rows`
