# A participant's token went to an address that no other validator had confirmed

**Found by** a review of the recorded limits, by a model.

**Symptom.** A party with a validator's previous address and transport key got the token if it kept the other endpoints silent for 2 s.

**Cause.** The search for later transitions continued after its timeout, so that an operator can read the last running validator.

**Fix.** It fails instead if the configuration names a participant and token files, and lists at least 2f + 1 and three validators. With fewer, the client already trusts those that answer.
Options that a program builds itself name no participant, and keep the old rule. So does a file named `operator.token`:
without that exception, `saltmarsh status` could not read the last validator of a generated network, which an existing test caught.

**Costs.** Such a participant needs a `url` to reach a validator while fewer than f + 1 answer.

**Tests.** `participant_sends_no_token_while_too_few_validators_can_reveal_a_move` failed before.

**Expected failure.** `options_without_a_participant_send_no_token_while_no_validator_can_reveal_a_move`.