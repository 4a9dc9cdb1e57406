# A message with the amount of an earlier one is refused

**Found by** an independent test of payment files, by a model.

**Symptom.** Two pacs.008 messages with different UETRs pay one amount between the same banks. The second needs `--allow-duplicate` for 120 hours.

**Cause.** The rule for changed references compares only the accounts and amounts of a run.

**Fix.** That rule ignores transactions with a UETR, which no spreadsheet has changed.

**Test.** `pays_two_messages_with_different_uetrs_and_an_equal_amount`.
