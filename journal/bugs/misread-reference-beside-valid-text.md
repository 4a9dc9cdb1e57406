# A misread reference beside valid text is paid again

**Found by** an independent test of payment files, by a model.

**Symptom.** A reference is misread UTF-8, and another field of its row has valid non-ASCII text. The row is paid again.

**Cause.** The check tests the row instead of the field.

**Fix.** The field is tested too. Valid text such as `TVÅ–1` can spell one foreign character in UTF-8, so the field alone must spell several, or ones of its own encoding.

**Limit.** A single misread foreign character is still recognized only if its row has no valid non-ASCII text.

**Tests.** `refuses_a_misread_reference_beside_valid_text`, `refuses_an_identifier_that_was_decoded_with_another_encoding`.
