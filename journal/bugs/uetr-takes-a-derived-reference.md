# A customer's UETR blocked another run

**Found.** An independent test of payment files, by a model. It was the reference of a future registration, or of a rejected row.

**Cause.** Derived references need no secret, and any UUID was a UETR.

**Fix.** A message refuses their marker. A CSV file refuses a registration's reference, but still accepts a row's, because users copy those from results.

**Tests.** `refuses_a_uetr_that_a_run_can_derive`, `refuses_the_reference_of_a_registration`.

**Expected failure.** `pays_a_rejected_row_although_an_unrelated_file_has_its_derived_reference`.