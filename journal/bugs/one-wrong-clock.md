# One wrong clock stopped payments or ended most terms

**Found by** the witness, and by independent tests of the consensus core and the network, by models.

## A clock that is ahead

**Symptom.** With one of four validators down, a leader that was 70 s ahead proposed empty blocks for its whole term. It also took every direct submission for expired.

**Cause.** L5 lowered its blocks' time to what a quorum accepts, but admission used its own clock.

**Fix.** Admission and the relay subtract what the clock exceeds that of q − 1 peers by, beyond `max_clock_skew_ms`. Faulty peers alone cannot cause that.

## A clock that is behind

**Symptom.** With two of seven validators connected but not voting, and a third one 8 s behind, about 50 terms failed in 45 s.

**Cause.** L5 counted the clocks of the two that did not vote, and so chose a time that the needed voter refused.

**Fix.** L5 does not count peers that are not live. Nor does it count those whose votes are overdue, but that lowers the time by at most 4/5 of the skew.
Without that bound, one late honest voter and one false clock would freeze block time.

That left a clock that is behind by over twice the skew: it refused the blocks, or new batches waited until block time reached them.

**Second fix.** A validator votes and proposes by the later of its clock and the time that q − 1 peers, and at least f + 2, advertise. Those include a correct clock
despite f faulty validators and one wrong clock, so the bound on block time stands. Messages and the validity of final blocks are unchanged.
Validators still advertise their own clocks, so monitoring names the wrong one, and leaders still lower their time for a needed validator, which may run release 0.3.0.

**Result.** Seven real validators, four of them of release 0.3.0, with two not voting and a needed clock 30 s behind: 37 terms ended in 30 s and batches took up to 20 s before the fix; afterwards none ended, and 0.2 s.

**Cost.** From five validators on, moving block time forward takes q − 1 validators that are faulty or fast, instead of q. With f of them down, block time follows a slow clock [before protocol version 4](false-clocks-hold-block-time.md).

**Rejected.** Following f + 1 peers would let f faulty validators and one fast clock move block time forward for good.

**No fix exists for four validators** if the faulty one lies. Let A and B advertise the time t, and let C's clock and D's advertisement show t − 10 minutes. If A and B are correct, C is slow
and D is faulty and does not vote, a batch with an ID of time t needs C's vote for a timestamp near t. If C and D are correct, D's votes are delayed, A is fast and B is faulty, that vote
finalizes a block that expires every correct batch. C receives the same messages in both cases.

**Tests.** `saltmarsh-sim/tests/sim/wrong_clocks.rs`, and `timestamp_beyond_the_skew_gets_a_vote_once_q_minus_1_and_f_plus_2_peers_advertise_that_time`.
The expected failure `transfers_become_final_while_one_of_four_validators_confirms_a_needed_slow_clock` shows the remaining limit.

## A leader whose clock is behind

Found by an independent test of the consensus core, by a model.

**Symptom.** All four validators voted, and the leader's clock was 10 minutes behind. After an outage of 70 s, or with a `batch_ttl_ms` of 10 s, a transfer waited for the
rest of the term, 44 to 57 s, and then expired.

**Cause.** The leader repeated its parent's timestamp. Clients derive batch IDs from block time, but validators judged expiry by their clocks. No mempool held a
batch, so the service rule had no evidence, and no other rule looked at old timestamps.

**Fix.** Validators suspect a leader whose final block is far behind a quorum's clocks: by default 25 s for 2.2 s, with the cause `stale_timestamp`.
Without that duration, a first attempt blamed the honest leader after every outage.
A quorum that needs the slow clock cannot advance block time, so a mempool also admits every ID that has half of its lifetime left by block time.

**Cost.** A new value of the label `cause`. During a stall, a batch can be `pending` although the next block will expire it.

**Tests.** `idle_leader_cannot_hold_block_time_back_until_new_batches_expire`, `blocks_from_before_an_outage_do_not_count_against_their_leader` and
`batches_of_block_time_become_final_while_a_needed_clock_holds_it_back`.

## One leader made every validator unready

A lead of the test with a faulty validator, confirmed by reading only: on an idle network, a leader that repeats its parent's timestamp keeps its term, and after 10 s every
`/health/ready` failed with `clock_skew`. A lag of block time now counts only if the quorum needs a peer whose clock is behind. The test is in `clock_monitor.rs`.
