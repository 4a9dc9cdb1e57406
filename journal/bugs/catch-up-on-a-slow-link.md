# On a limited link, a lagging validator never caught up, or downloaded five times the data

**Found by** an independent test of the network, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| After 15 s of partition, a validator that normally used 43% of its link fell ever further behind. | Each block that it lacked counted as a shortage of shards, so it subscribed to all peers, and requested blocks that it could not execute. | While it depends on catch-up, it requests no block, and replaces sources only once, for a block that has a quorum's votes. While it is also over 3 s behind, it subscribes to nobody. |
| 15 MB took 68 s and 74 MB on a link of 10 Mbit/s. | Before any response, each range was requested from another peer every 250 ms. The copies shared the link until all expired. | A download is repeated only if fewer than 8 are outstanding that nothing has overtaken. Slow responses shrink the window. |
| | A shrinking window, or a split range, discarded the ranges beyond it, downloaded ones included. | They are kept. |

**Failed attempt.** Without the last row, the second fix made things worse, because it shrinks the window more often. In the simulator, with 19 validators
on 10 Mbit/s, the download was 1.6 times the missing data before, 2.0 times with that attempt, and 1.14 times with all fixes (one run each; the last with blocks twice as large).

Without the pause of subscriptions, a validator that normally used 73% of its link did not catch up in 120 s. With it, one that used 90% took 30 s.
On real processes with 25 validators, the two cases now take 20 s, and 17 s with 18 MB (one run each, on a busy machine).

**Cost.** If the first 8 peers are all silent, others are asked at one per second.

A lead of the test with a faulty validator was confirmed in the same code: the fastest peer could answer every request for a checkpoint's finalization with
another one, and so use up the attempts. Such an answer now ranks it last.

**Tests.** `saltmarsh-sim/tests/sim/slow_links.rs`, `blocks_that_are_left_to_catch_up_cause_no_subscription_and_no_request` and
`fastest_peer_cannot_use_up_the_requests_for_a_checkpoint_finalization`.
