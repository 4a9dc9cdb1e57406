# A missing value in a reference part skips the next payment

**Found by** an independent test of payment files, by a model.

**Symptom.** A reference part is `NULL`, or a reference is an unlisted error such as `#Error`. The next such row is skipped as a duplicate.

**Cause.** Parts are checked only for the errors of spreadsheets, and that check needs a final `!` or `?`.

**Fix.** Parts are checked for markers, except zero, Booleans and codes of two letters. The check of errors counts characters, and knows those of Access.

**Tests.** `refuses_the_marker_of_a_missing_value_as_a_reference_part`, `refuses_markers_of_missing_values_as_references`.
