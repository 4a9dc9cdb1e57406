# A title hid a payment, and a count joined a total

**Found.** An independent test of payment files, by a model. `"Page *"` matched a payment with two unquoted commas. `TRAILER,2,412.50` was read as 2412.50.

**Cause.** Only the header's positions were tested for accounts. Patterns join fields with spaces, which also separate thousands.

**Fix.** Below the header, a wildcard must not match a row with an own account, another account and an amount, under any delimiter. A total is within one field, and the number of rows is the last choice for it.

**Tests.** `a_pattern_hides_no_shifted_payment`, `reads_the_total_of_a_trailer_that_also_has_a_count`.
