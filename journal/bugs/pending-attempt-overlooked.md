# A retry with a reference overlooked a pending attempt

**Found by** an independent test of payments, by a model, as a lead.

**Symptom.** `transfer --reference --batch-id` paid although the batch without the reference could still execute.

**Cause.** One validator's `unknown` counted as not sent.

**Fix.** Every endpoint must answer `unknown`; otherwise the command waits until the batch is final or expired. With a
validator down and a new ID, that took 60 s. A faulty validator can still hide a batch.

**Tests.** `waits_for_an_earlier_attempt_that_an_unreachable_validator_can_have`
