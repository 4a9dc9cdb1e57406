# A number of 32 digits has another reference than in release 0.5.0

**Found by** an independent test of payment files, by a model.

**Symptom.** A reference has 32 digits and `.0`, and release 0.5.0 has used it or still runs on a host. It can be paid twice, and its run cannot resume.

**Cause.** The [fix of its two spellings](number-of-32-digits-has-two-references.md) changed its value. The alias leads only from the new value to the former.

**Open.** No fix was tried, and it has no test.
