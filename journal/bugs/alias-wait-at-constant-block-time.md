# The wait for a resumed payment with an alias had no bound

**Found by** an independent test of the release, by a model, from reading the code.

**Symptom.** While block time was constant, a resumed payment with an [imported alias](imported-references-on-second-host.md) gave its caller neither a result nor an error within 120 s. The documented wait was 85 s.

**Cause.** The outbox waits until a batch of the ended process has executed or expired, and no batch expires at constant block time.

**Fix.** The wait itself is necessary: the test delivers the old batch afterwards, and it settles. Once block time has been constant for the submission timeout, the callers now get `Pending` with the cause `ConstantBlockTime`, as they do in an outage.

**Open.** The payments of the same batch, and before protocol version 3 all later ones, are not sent until block time advances. They need a way to return a waiting payment from its job to the backlog, with the state by
which the job judges rejections. That was not attempted. Expected to fail: `pays_a_new_reference_during_the_wait_for_an_alias_at_constant_block_time`.

**Test.** `reports_the_wait_for_an_alias_at_constant_block_time`.
