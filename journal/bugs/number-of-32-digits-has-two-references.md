# A number of 32 digits with `.0` had another reference

**Found.** An independent test of the SDKs, by a model. Both spellings were paid.

**Cause.** The exception that keeps the zeros of a UUID also kept the final `.0`.

**Partial fix.** For the plain number, the outbox also looks up the value of the spelling with `.0`. A reference with parts has no such alias, so a new run refuses the spelling there.

**Failed attempt.** Giving both spellings one value [changed references of release 0.5.0](number-of-32-digits-changes-its-reference.md).

**Open.** The spelling with `.0` does not find a payment of the plain number, because the outbox gets only its hash.

**Tests.** `a_number_of_32_digits_finds_its_payment_with_a_final_zero`, and the expected failure `a_number_of_32_digits_with_a_final_zero_finds_its_payment_without_it`.
