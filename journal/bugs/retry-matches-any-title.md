# After a retry, the next payroll was settled without being paid

**Found by** an independent test of the clients, by a model. The [comparison of titles](title-date-ignored.md) introduced it.

**Symptom.** January's payroll was rejected, and paid from a copy of its results. February's, with the same references and
another title, was reported as `already_paid`, with exit code 0. So was January's retry after February or its retry had paid.

**Cause.** Results have no titles. So that the original file recognizes its retry's payments, a retry matched every title,
as did any current file without titles.

**Fix.** A retry's row has the titles of the earlier files with its reference and details (`retry_sources.rs`). If they disagree, or
one can be hidden in an unreadable journal, the row is `unconfirmed`. So is a row of another file that omits the earlier one's
titles. The titles are derived for each row on demand, because one retry can combine several results. No stored format changes.

**Rejected by analysis.** Treating every retry's titles as unknown would leave the original file `unconfirmed` after each retry.

**Costs.** One more pass over the stored rows if a retry shares a settled reference. A copy without its titles needs `--accept-already-paid`.

**Further cases,** from a review and from the same test. A local file was taken for the source of another host's retry; a source must now have the rejection whose height the retry
kept, and no other file's transfer confirms a retry's row. A retry's text reference counted as a UUID, so any transfer under it settled the row. A file without titles matched a titled one of
release 0.3.0; its digest of details now decides. A journal of that release without results counted as having no rows.

**Limit.** Releases 0.1.0 and 0.2.0 stored no trace of titles, so a file without titles still matches theirs.

**Tests.** `attributes_a_retry_only_to_the_titles_of_its_source`,
`does_not_attribute_a_retry_whose_possible_sources_have_different_titles`,
`does_not_settle_a_retry_with_the_payment_of_a_file_with_other_titles`
and those of retries in `tests/cli/equal_files.rs`.
