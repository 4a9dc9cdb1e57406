# `retire-keys` could delete current keys after a disputed restart

**Found by** an independent test of coordinated restarts, by a model, from the code.

**Symptom.** A validator exits because peers state a restart that reverses its key rotation. `retire-keys` would still delete the earlier keys, which the current chain names.

**Cause.** The validator stores no disputed record, so its files show only the reversed chain.

**Fix.** The exit writes `keys/disputed-restart`, which blocks the deletion until the validator serves again.

**Test.** `member_whose_rotation_is_reversed_stops_and_keeps_its_earlier_keys`.
