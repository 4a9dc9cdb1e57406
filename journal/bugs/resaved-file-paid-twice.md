# A file was paid again after its references were rewritten

**Found by** an independent test of payments, by a model.

**Symptom.** After a spreadsheet or a mapping changed the references, every row was paid again. Under the same name that
needed an ambiguous date or moved results; under another name it always happened.

**Cause.** The check read the results file, and only that of the same name. The journal had a date's earliest reading, so
another spelling of it counted as later.

**Fix.** Rows are compared with those in every [journal](../payment-file-history.md). A date is later only if its earliest and
its latest reading both are.

**Tests.** `refuses_rewritten_references_under_any_name_but_pays_the_next_period`,
`refuses_a_file_with_rewritten_references_with_or_without_its_results`
