# Two references that differed in the position of a separator were taken for one

**Found by** an independent test of the clients, by a model.

**Symptom.** A file with `RUN-111-92` was refused after `RUN-11-192` had paid the same accounts and amount.

**Cause.** The comparison of spellings removed all punctuation.

**Fix.** In a value with letters, any punctuation between two digits counts as one separator. A spreadsheet regroups only numbers. The value still matches one without any punctuation.

**Test.** `matches_rewritten_values_but_not_successive_ones`.
