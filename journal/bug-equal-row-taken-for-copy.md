# A new payment that equals an earlier one was taken for a copy

**Found by** a review of payment files, and confirmed by an independent test of payments, by a model.

**Symptom.** `RENT` in February's file was `settled` by January's transfer.

**Cause.** Equal details confirmed a row, whatever the rest of its file was.

**Fix.** An undated text reference is confirmed only if the file has all paid rows of the earlier one, in the same or an
imported directory. **Open:** a new file there that repeats all those rows has the bytes of a copy or an extended copy,
which is documented to succeed. No rule can give both the right answer.

**Tests.** `does_not_settle_an_equal_undated_row_of_an_otherwise_different_file`; expected to fail:
`does_not_settle_a_new_payroll_that_equals_the_previous_one_in_every_field`
