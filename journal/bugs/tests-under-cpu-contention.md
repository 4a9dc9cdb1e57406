# Tests of real processes failed under CPU contention

**Found by** failed CI runs. Three copies of the tests on three cores, beside 24 busy loops, reproduced most of them.

| Symptom | Cause | Fix |
|---|---|---|
| A client of one server got `Unresolved` for an expired batch. | A repeated attempt cancelled the proof's download, which also had a timeout of 3 s. | [Only the submission's timeout ends it](../proven-statements.md#expiries). |
| Restarted validators refused connections for over 15 s. | The transport starts at nice 10, and made the first call of AWS-LC's random number generator. That collects CPU jitter for about 50 ms of CPU time. | The generator is seeded before. The tests' clients also wait 120 s for the restart. |
| 3,000 requests for proofs of address got a broken pipe. | The validator signs them at nice 10, and closes a connection without a token after 10 s, as documented. | The test raises `read_timeout_ms`. |
| A hold was rejected instead of expiring. | Its deadline of 3 s passed before it opened. | Such holds last 20 s. |
| A payment that was sent during a stall settled. | A leader proposes up to 16 blocks without a quorum. Sent without a delay, a payment settled in a block from 535 ms after the stall's start; its deadline was at 2,933 ms. | The test asserts that it settles only with a timestamp up to its deadline, and then repeats the stall. The stall of 75 s keeps the default `read_timeout`. |
| A host got `HistoryPruned` before the test expected it. | The validator pruned one host's payments before the other had read them. A longer `batch_ttl_ms` did not help. | The test enables pruning afterwards. |
| An outbox got `chain_replaced` on the second page of a feed. | The test's proxy serves a restart record that the validator lacks, and the cursor had its tag. | The proxy removes the tag. |
