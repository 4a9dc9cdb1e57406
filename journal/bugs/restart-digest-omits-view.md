# Equal restart digests could stand for different votes

**Found by** reading, in an independent test of the core, by a model.

**Symptom.** If the restart block is the last of its epoch, operators with different reports could compare equal digests and irrevocably sign different views.

**Cause.** That block already exists, so its digest does not cover the restart view.

**Fix.** In that case, operators compare the digest of the vote.

**Test.** `plans_for_the_last_block_of_an_epoch_differ_if_their_views_do`.
