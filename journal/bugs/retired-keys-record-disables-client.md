# One validator's record of retired keys disabled new clients

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** Copies of retired keys signed a restart record, which one of four validators served. New clients adopted it, and then refused every honest response for good.

**Cause.** `adopt_answer` compared the signers with the client's own validator set, which is that of genesis in a new client.

**Fix.** Without a recent block, the client first asks the other validators for their records and transitions, as a round does. If it lists 2f + 1, then f + 1 must answer.
An unconfirmed record is not adopted, and is checked again after 5 s.

**Cost.** On a network with a restart record, every new client asks all its validators once, and waits up to 2 s for a quorum.

Tests: `one_validator_with_a_record_of_retired_keys_disables_no_new_client`.
