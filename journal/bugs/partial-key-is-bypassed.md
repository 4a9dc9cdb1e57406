# A key with some of an account's qualifiers was bypassed

**Found.** An independent test of payment files, by a model. The mapping had `BBBBFRPP/5501;scheme=BGNR`, the message also named an issuer, and the bank's account was paid instead of a refusal.

**Cause.** `list_other_keys` enumerated the less specific keys: all qualifiers or none, only the branch's first ID, and the bank's name only without IDs. An earlier fix had extended that list.

**Fix.** The mapping indexes its keys by account number. Each entry with the message's number is less specific if all that it states agrees with the message, in any order. Full keys are unchanged.

**Cost.** A key without a bank now also refuses a message that names a bank and has that number, until the mapping has a full key.

**Test.** `entry_whose_qualifiers_all_agree_with_the_message_refuses_it`.
