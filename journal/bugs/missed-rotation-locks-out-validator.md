# A running validator that missed its own key rotation never rejoined

**Found by** three independent tests (consensus, operator tools, Byzantine peers), each by a model.

**Symptom.** A paused or partitioned validator missed its own `--new-keys` update and one more epoch. Its peers then refused
its old transport key, and it stayed at `connected peers: 0` until a restart.

**Cause.** Later key generations were tried only while the validator was not serving, but one that is cut off keeps serving.
A generation added after the start was loaded only once a known validator set named it.

**Fix.** A validator may be behind unless a quorum is connected and claims an epoch that it knows. It then reads the key
directory again and tries later generations. A connected quorum alone would not do: the peers that accept the new key form
one, and the sync connection, which is dialed on demand, would present the old key again.

**Cost.** Without a quorum, a validator that has unsubmitted keys dials with them for up to 4 s at a time. Its peers' dials
still get the named key.

**Tests.** `rejoins_without_a_restart_after_missing_its_own_rotation_and_another_epoch` and
`alternates_the_named_key_with_generations_added_since_the_start`.
