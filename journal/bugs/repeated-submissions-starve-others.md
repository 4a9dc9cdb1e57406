# Batches that were posted to every validator starved other participants

Found by an independent test of the API, by a model.

**Symptom.** One participant paid 2.7 MB/s and posted each batch to all seven validators. 44 honest terms failed in 30 s, and another
participant's payments took up to 14 s or were refused.

**Cause.** Each validator counted the batch as its own, so each forwarded it unasked at up to the whole capacity C. A duplicate earns no read
grant, so the leader read these connections at C/4 together. All other messages waited behind the duplicates, yet counted as delivered.
The broadcast of an idle validator's only batch had the same flaw, on every other link.

**Fix.** A leader sends `Duplicates(participant)` to a peer whose unasked duplicates exceed C/8n. The peer then only offers that
participant's batches, to any leader, for 2T to 32T, and omits them from its fraction of C. The reported duplicates use the read grants that
requested ones already had. Idle broadcasts are limited to C/8n too.

**Rejected.**
- Pauses that ended with the term. They passed once, but each new leader got a burst that could end its term too: 5 terms failed in the next
  run, and 16 with 16 validators and batches of 4,000.
- Forwarding only while the send queue is short: the sockets' buffers alone hold over a second of duplicates.
- Reusing `Pace::Deferred` as the report: a participant whose queue is full for a moment would lose its forwarding rate.

**Result.** No term failed and nothing was refused. The other participant waited at most 0.13 s with seven validators (three runs), 0.31 s with 16
and batches of 4,000 (three runs), and 0.42 s with ten and batches of 20 (one run). The machine was less busy than for the rejected attempt.

**Cost.** A new message, which release 0.3.0 discards. A paused participant's batches wait for an offer and a request: T/6 and a round trip.

**Tests.** `batches_that_are_submitted_to_every_validator_stay_within_the_read_budget` and the three after it, in
`crates/saltmarsh-engine/tests/relay/delivery.rs`.

## The fix limited a participant that submitted some batches twice

Found by an independent test of this fix, by a model. No release had this bug.

**Symptom.** A participant that paid 4.4 MB/s, and posted some batches to a second validator, had 13 to 31% refused as `overloaded`.

**Cause.** A few duplicates paused all its forwarding. Its batches were then only requested, at 2.05 MB/s with 7 validators and, by calculation, 0.69 MB/s with 151.

**Fix.** Each new byte of a participant earns its sender a credit for two duplicate bytes of that participant, with a read grant. A validator that forwards over C/16 of it, the rate of granted requests, is thus paused only if over two
thirds of what it forwards are duplicates, or if all credited duplicates together exceed C/2.

**Result.** 4.2 MB/s through one of seven validators, with every fourth batch posted to another one first, on a busy machine: 28% were refused before (one run). Now four of six runs
refused none, and the others 2% and 9%. Release 0.3.0 refused 1% and 13%.

**Failed attempt.** Credits at any rate. Pauses also relieve a new leader's link during an overload: with 80,000 transfers/s on 50 Mbit/s in the simulator, 13 honest terms failed
in four runs instead of 5.

**Rejected on paper.** One credit per participant, for all senders: a faulty validator could use it up by repeating the batches of a block.

**Cost.** A leader can receive up to C/2 more. A new leader starts without credits, so a validator whose first batches all lose a race is still paused for 2T.

**Test.** `participant_that_submits_some_batches_twice_keeps_its_forwarding_rate`.
