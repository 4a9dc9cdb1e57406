# A row was paid before its date while block time was ahead

**Found by** an independent test of the promises, by a model.

**Symptom.** The validators' clocks were three days ahead for one start, and were corrected. A row with a value date two days later then settled at once.

**Cause.** Dates were compared only with the time of a new batch ID, which is never before block time.

**Fix.** They must also have begun by the host's clock, plus `max_clock_skew_ms`.

**Cost.** A host whose clock is behind by more than that refuses rows that became due since.

**Test.** `pays_no_row_of_a_file_before_its_date_while_block_time_is_ahead`.
