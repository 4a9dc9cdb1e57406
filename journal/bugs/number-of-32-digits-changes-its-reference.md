# A number of 32 digits has another reference than in release 0.5.0

**Found by** an independent test of payment files, by a model.

**Symptom.** A reference has 32 digits and `.0`, and release 0.5.0 has used it or still runs on a host. It can be paid twice, and its run cannot resume.

**Cause.** The [fix of its two spellings](number-of-32-digits-has-two-references.md) changed its value. The alias leads only from the new value to the former.

**Fix.** The value of release 0.5.0 is restored. A hash cannot be inverted, and that release knows no alias, so the new value could not be kept.

**Cost.** The earlier bug is open again in one order.

**Tests.** `parses_uuids_and_derives_a_permanent_one_from_other_text`, `a_number_of_32_digits_keeps_its_final_zero_or_is_refused`.
