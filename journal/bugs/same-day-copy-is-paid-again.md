# A row of the same day is paid again

**Found by** an independent test of the duplicate check, by a model.

**Symptom.** After the window, a row with `2027-01-09 09:30` repeats the payment of a run with `2027-01-09`.

**Cause.** The check omitted every run whose dates were earlier instants, even on the same day.

**Fix.** It omits a run only if its dates are at least 24 hours earlier.

**Cost.** After a late run, a file whose time is under 24 hours later needs `--allow-duplicate`.

**Open.** Two spellings of one day can be 24 hours apart if their offsets differ, as `2027-01-09+01:00` and `2027-01-09 23:30` are. A registration stores only an instant. The expected failure is `refuses_a_row_whose_day_an_earlier_run_has_spelled_over_24_hours_earlier`.

**Test.** `refuses_a_row_whose_day_an_earlier_run_has_spelled_differently`.
