# A missing part of a reference skips the next payment

**Found.** An independent test of payment files, by a model. Two monthly files had the part `NA`, `-`, `0000-00-00` or an empty one. With `--skip-duplicates`, the second payment was skipped, with exit code 0. The error for `NULL` advised the empty part.

**Cause.** `is_missing_part` accepts those values, because a part can be an optional column, a country code or zero.

**Open.** The error now asks for the part's value, and the manual names the accepted values. The references are unchanged: another derivation would pay old rows again, and a refusal would stop exports with optional parts.

**Tests.** `error_for_a_missing_part_does_not_advise_an_empty_part`, and the expected failure `missing_part_gives_no_recurring_reference`.
