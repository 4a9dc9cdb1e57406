# A member that joined after genesis disables the confirmation of addresses

**Found by** an independent test of the API and the client, by a model.

**Symptom.** A participant lists 2f + 1 validators, one of which joined after genesis. A previous address with its transport key gets the token while the others are silent.

**Cause.** The rule counts only the validators of the set that the client has verified, which is that of genesis in a new process.

**Fix.** The rule counts every configured validator that is not known to be removed, also one whose URL only a later epoch has. The probe asks such a validator once the transitions name it.

**Test.** `participant_that_lists_a_later_member_sends_no_token_to_a_previous_address`.
