# One validator could fail `saltmarsh status`

**Found by** an independent test of the clients, by a model.

**Symptom.** The command failed although three of four validators answered.

**Cause.** Its second request went only to the validator that the first response named.

**Fix.** Without `--validator`, it then takes both reports from any validator.

**Tests.** `one_validator_cannot_fail_the_status_command`.
