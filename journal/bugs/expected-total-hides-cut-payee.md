# `--expect-total` let a cut payee be paid

**Found** by an independent test of payment files, by a model. A last row `9000.00,0,257`, cut to `9000.00,0,25`, paid account 25.

**Cause.** A correct total discarded all evidence of a cut, although it covers only amounts.

**Fix.** The evidence now states whether the cut can have changed anything else: an account, a reference, or a column
that is not ignored. Only the digest or a line break excuses that. A date that is shorter than those above it now also
counts as cut, because it can have lost its time of day.

**Tests.** `a_correct_total_excuses_only_a_cut_amount`, `detects_a_cut_that_removes_a_time_of_day`.

**A footer's date** was not checked for a cut, as a review of payment files, by a model, found: `2027-01-25` cut to `2027-01-2` was paid early. It now follows the rule of a date column.
Test: `notices_a_cut_in_the_date_of_a_footer`.
