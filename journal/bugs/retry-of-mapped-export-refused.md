# The retry of a mapped export was refused

**Found by** an independent test of the clients, by a model.

**Symptom.** Rows that were copied from the results were refused both with and without the export's mapping.

**Cause.** The mapping named columns, titles, an encoding and a unit that results lack.

**Fix.** A mapping that cannot apply to a retry is adapted to the columns of the results. One that can apply stays as it is, because it determines the references of earlier runs.

**A regression,** found by an independent review of that fix, by a model. With a mapped column `Reference`, the mapping was adapted except for its references. The error's draft then derived another reference from the
sent one, and the next export paid the invoice again. Such a mapping is no longer adapted: `draft_for_a_retry_does_not_derive_its_reference_again`.

**Open.** A mapped column with the name of a results column, such as `Reference` or `Status`, needs a new draft for the retry (`retries_a_row_once_with_a_new_draft`).
`retries_a_row_with_a_mapping_that_names_a_column_of_the_results` is expected to fail.

**Tests.** `retries_a_rejected_row_once_with_the_mapping_of_its_export`.
