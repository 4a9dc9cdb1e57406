# Cut and shifted amounts were paid in currencies without two decimals

**Found** by an independent test of the clients and verifiers, by a model. With three decimals, `1,002,500.750` cut to `1,002` was
paid. With three or none, `0,1,234,12.500` or `0,1,234,1250.00` paid 234 to account 1.

**Cause.** An amount counted as complete if the currency's number of digits followed either separator. The check for a
shifted amount required a complete, valid one in the note.

**Fix.** Only digits after the decimal separator count, under every permitted reading. Any number with two or more decimals in
the note makes the row ambiguous.

**Tests.** `detects_cuts_and_shifted_amounts_with_any_number_of_decimals`.
