# `--batch-id` with `--reference` trusted the status `unknown`

**Found by.** An independent test of the clients, by a model.

**Symptom.** The first attempt was pending on a paused validator. The retry with both options paid, and then the first
attempt did.

**Cause.** `unknown` was taken for "cannot execute".

**Fix.** The command waits until the batch is final or has expired. Asking all endpoints is not enough, because a faulty
or unlisted validator can hold the batch.

**Cost.** An ID that was never sent delays the payment by up to `batch_ttl_ms`.

**Test.** `does_not_pay_again_if_a_retry_with_a_batch_id_adds_a_reference`.
