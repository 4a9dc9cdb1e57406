# A misread reference beside valid text is paid again

**Found by** an independent test of payment files, by a model.

**Symptom.** A reference is misread UTF-8, and another field of its row has valid non-ASCII text. The row is paid again.

**Cause.** The check tests the row instead of the field.

**Open.** No fix was tried.

**Expected failure.** `refuses_a_misread_reference_beside_valid_text`.