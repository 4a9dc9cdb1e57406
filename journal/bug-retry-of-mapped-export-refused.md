# The retry of a mapped export was refused

**Found by** an independent test of the clients, by a model.

**Symptom.** Rows that were copied from the results were refused both with and without the export's mapping.

**Cause.** The mapping named columns, titles, an encoding and a unit that results lack.

**Fix.** A mapping that cannot apply to a retry is adapted to the columns of the results. One that can apply stays as it is, because it determines the references of earlier runs.
A mapped column with the name of a results column, such as `Status`, still needs a mapping for the retry.

**Tests.** `retries_a_rejected_row_once_with_the_mapping_of_its_export`.
