# `11:13:00PM` was paid 12 hours early

**Found** by an independent test of payment files, by a model.

**Cause.** Everything after the minutes was ignored, including an attached `PM`, zone or offset. The zone name in
`2027-01-08T11:00[America/New_York]` was discarded too.

**Fix.** Every part of a time is parsed, and any remainder refuses the row.

**Tests.** `every_part_of_a_time_of_day_is_read_or_refused`.
