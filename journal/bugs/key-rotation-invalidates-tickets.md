# A key rotation invalidated the validator's lottery tickets

**Found by** an independent test of the consensus core, by a model.

**Symptom.** After five of seven validators rotated their keys, the other two led 36 of 36 terms.

**Cause.** Tickets derive from the voting key. Peers kept the old key's commitments for the current period and the next, and so rejected
the new key's tickets for up to 128 terms. A change of the signature scheme did that to every validator.

**Fix.** A validator keeps the old secret for the periods to which it has committed. It stores that secret in `ticket-secrets`, encrypted
for the new key, so the tickets also survive a restart after `retire-keys`. Earlier releases ignore the file, and no message changes.

**Rejected.** Accepting a new commitment after a key change lets a faulty validator choose a key that fits the known seed. One permanent
secret would let the thief of a key directory predict that validator's tickets for good.

**Limits.** A validator that has retired its old key and loses its disk within those two periods abstains until they end. No fix exists that keeps both
rejections above: the new key must not yield the old tickets, and peers must accept no others.
The thief of an old key can predict that validator's tickets for as long.

**Tests.** `validators_keep_winning_lotteries_after_key_rotations_and_restarts` in the simulator, and the test in `leaders/ticket_secrets.rs`.
The expected failure `validator_keeps_winning_lotteries_after_a_key_rotation_and_a_disk_loss` shows the first limit.
