# A CSV file with another UETR is refused

**Found by** an independent test of the duplicate check, by a model.

**Symptom.** A file with the accounts and amounts of an earlier run is refused, although its UETRs differ.

**Cause.** Only a row with a message digest counted as having a UETR.

**Fix.** A version 4 UUID in a reference column named `UETR` counts too.

**Test.** `pays_two_csv_files_with_different_uetrs_and_an_equal_amount`.
