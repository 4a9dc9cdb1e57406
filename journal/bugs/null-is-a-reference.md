# `NULL` became a reference

**Found.** An independent test of payment files, by a model. The next month's row with `NULL` was skipped as a `duplicate`.

**Cause.** Only empty text and `NOTPROVIDED` counted as missing.

**Fix.** A file, and the option `--reference` of a payment, refuse the usual markers and the errors of spreadsheets. A part refuses only those errors, because `NA` can be a region. `parse_reference` is unchanged, so earlier payments can still be found, and the SDKs still accept such text.

**Tests.** `refuses_markers_of_missing_values_as_references`.

**Expected failure.** `refuses_the_marker_of_a_missing_value_as_a_reference`.