# A read of a constantly changing balance timed out

**Found by** a review of the [confirmed reads](one-validator-falsifies-reads.md), by a model.

**Symptom.** With two endpoints, delayed by 10 and 240 ms, and blocks of 10 ms, a read of a balance that changed in every block took up to 10 s, or timed out after 15 s.

**Cause.** Such a read asks for a future height, at which all validators answer. A validator waits for only 500 ms. The client took `height_not_reached` for a failure, and after its backoff the validator
had passed that height. Each such round doubled the distance of the next height, which made that more likely.

**Fix.** A request for a future height is repeated at once after the validator's wait. The distance grows by at most twice the number of blocks by which the last answer was late.

**Measured.** Against mock validators with blocks of 30 ms, in simulated time: five reads each with one near endpoint and one at a round trip of 200, 300, 400, 500 and 600 ms.
Before, 10 of 25 timed out. Now one does, at 600 ms, and the others take 1.4 to 9 s.

**Limit.** Such reads stay slow, and can time out if a needed validator is that distant. The API has no state at a past height, which would need one round.

**Test.** `reads_a_balance_that_changes_in_every_block_from_a_near_and_a_distant_validator`.
