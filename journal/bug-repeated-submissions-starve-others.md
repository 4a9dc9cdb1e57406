# Batches that were posted to every validator starved other participants

Found by an independent test of the API, by a model.

**Symptom.** One participant paid 2.7 MB/s and posted each batch to all seven validators. 44 honest terms failed in 30 s, and another
participant's payments took up to 14 s or were refused.

**Cause.** Each validator counted the batch as its own, so each forwarded it unasked at up to the whole capacity C. A duplicate earns no read
grant, so the leader read these connections at C/4 together. All other messages waited behind the duplicates, yet counted as delivered.
The broadcast of an idle validator's only batch had the same flaw, on every other link.

**Fix.** A leader sends `Duplicates(participant)` to a peer whose unasked duplicates exceed C/8n. The peer then only offers that
participant's batches, for a pause that doubles with each report, and omits them from its fraction of C. Idle broadcasts have the same limit.

**Rejected.**
- Forwarding only while the send queue is short: the sockets' buffers alone hold over a second of duplicates.
- Reusing `Pace::Deferred` as the report: a participant whose queue is full for a moment would lose its forwarding rate.

**Result.** One run each on a busy machine: no term failed, and the other participant waited at most 0.3 s. With ten validators it waited at most
0.6 s, but the generator reached only a third of the intended load.

**Cost.** A new message, which release 0.3.0 discards. A paused participant's batches wait for an offer and a request: T/6 and a round trip.

**Tests.** `batches_that_are_submitted_to_every_validator_stay_within_the_read_budget` and the two after it, in
`crates/saltmarsh-engine/tests/relay/delivery.rs`.
