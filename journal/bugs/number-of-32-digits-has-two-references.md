# A number of 32 digits with `.0` had another reference

**Found.** An independent test of the SDKs, by a model. Both spellings were paid.

**Cause.** The exception that keeps the zeros of a UUID also kept the final `.0`.

**Fix.** `parse_reference` removes it, and the outbox also looks up the former value. A search finds such an old payment only by its UUID. A reference with parts has no such alias, so a file refuses the spelling there.

**Tests.** `a_number_of_32_digits_loses_its_final_zero_and_finds_the_payment_that_kept_it`, `a_number_of_32_digits_has_one_reference_or_is_refused`.
