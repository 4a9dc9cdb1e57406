# The batch lane ignored a change of the capacity until a restart

**Found by** reading the read budget, by a model.

**Symptom.** After governance changed `max_payload_bytes_per_s`, a validator still read ungranted bytes at a quarter of the old value.

**Cause.** The rate was part of the transport's fixed configuration.

**Fix.** Each new validator set also sets that rate.

**Test.** `batch_lane_follows_a_change_of_its_byte_rate`.
