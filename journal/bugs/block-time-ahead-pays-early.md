# A row was paid before its date while block time was ahead

**Found by** an independent test of the promises, by a model.

**Symptom.** The validators' clocks were three days ahead for one start, and were corrected. A row with a value date two days later then settled at once.

**Cause.** Dates were compared only with the time of a new batch ID, which is never before block time.

**Fix.** They must also have begun by the host's clock, plus `max_clock_skew_ms`.

**The next payroll was `settled` and unpaid**, as the same test found, if it was equal and written within an hour of the previous one's block time, which had been a period ahead. It must now also be written
less than an hour after the last write of the previous one's journal.

**Costs.** A host whose clock is behind by more than `max_clock_skew_ms` refuses rows that became due since. An undated file that is written again after another file has paid its rows can need `--accept-already-paid`.

**Tests.** `pays_no_row_of_a_file_before_its_date_while_block_time_is_ahead`, `does_not_settle_the_next_payroll_that_is_written_at_a_block_time_that_was_ahead`.
