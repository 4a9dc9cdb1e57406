# The relay stayed on its slow path after a fault

**Found by** independent tests of the limits and of faulty members, by models.

**Symptom.** On an idle network, one participant got 160 batches per second for up to 52 s, and new payments were refused. There were three triggers:
a partition of its validator for 6 s, a stall under `high-throughput` (27,000 of 150,000 transfers/s), and a faulty leader's reports of duplicates.

**Cause.** Every batch that was not forwarded successfully at the first attempt depended on offers. Those cover a participant's 64 oldest batches, until they are final.

- A lost, dropped or refused batch kept its credit, and was never queued again.
- The credit is six times the recent load, which exceeded the lane's queue of 40 MiB in a stall. The overflow closed the connection, and so lost the batches.
- A batch that was too large for the credit at its arrival stayed so, although the credit grew.
- A pause of up to 32T outlasted the term of the leader that had caused it.

**Fix.** A request for a forwarded batch is evidence of a loss. It returns the credit of the batches that were [lost with it](../../docs/developers/relay.md#lost-batches), and queues them first.
Forwarding waits while 2 MiB are queued. An oversized batch is queued once the credit covers it. A change of leader shortens each pause to 2T.

In three runs each on idle cores, the network then carried the offered 3,000 transfers/s after the partition, and the offered 150,000 after the stall.
After false reports, one run on busy cores carried 994 of 1,000 transfers/s, with a longest latency of 0.7 s.

**Rejected by calculation.**

- Forwarding everything again at a reconnection. After a stall, the leader holds most of it. It reads duplicates at 2.5 MB/s, and reports them, which starts a pause.
- Ending a pause at the change of leader, or at a request. A participant that submits to every validator would then flood each new leader.

**Tests.** `recovery` in the relay's tests, and `ingress_forwards_the_offered_load_after_a_partition` in the simulator.

**Cost.** A faulty leader can make a validator send its credit once per T. No change of the main path was [measurable](read-budget-prolongs-a-stall.md).

**Open.** During a pause, the participant still has only the rate of offers. A faulty leader can renew it throughout its own term.

**Expected failure.** `false_reports_of_duplicates_cause_no_backlog_during_the_term_of_their_reporter`.