# A year-first date with dots was paid early

**Found.** An independent test of payment files, by a model. `27.02.15` was read as a day of 2015, and a Finnish November as March.

**Cause.** Any dot in the text forced the day first, and three letters identified a month.

**Fix.** Only the separator counts, and the year-first reading refuses the row if it is within half a year or nearer than the other. Keeping it always would refuse `28.12.26`, and would change the digests of registered runs.
A month's text must start a known name.

**Tests.** `refuses_a_date_whose_less_common_reading_is_due_soon`, `reads_only_known_names_of_months`.
