# The results of a retry had two status columns

**Found by** an independent test of the clients, by a model.

**Symptom.** A reader that finds columns by name reported `rejected` for a paid row. A retry of a retry was refused.

**Cause.** The columns that a retry had from its source's results were copied to its own.

**Fix.** They are omitted, and any other copied column with the name of a results column gets the prefix `input_`.

**Test.** `pays_one_of_two_retries_of_a_row_without_a_reference_that_two_files_had`
