# The outbox attributed rejections to the wrong payment

**Found.** An independent test of the SDKs, by a model. A restored queue paid a rejected payment, after its reference had been rejected again with another payee. A funded payment
got an older rejection and was never sent, both when it was resumed and when it was repeated on another host.

**Cause.** A lookup returned only a reference's last rejection. That counted as the result if it was above the client's last known height, which is 0
in a new process and seconds old in an idle one.

**Fix.** A lookup returns all payments of the reference. The last 4 bytes of a batch ID are now a random tag of the outbox, which its queue rows store,
so a payment recognizes its own rejection from any copy of the row. IDs keep 42 random bits per millisecond. Payments with one reference run in turn,
so a call no longer shares the old rejection of a resumed row, and a second row is no longer a `Conflict`.

Another host's rejection counts only if its block was proposed after the call. In an outage no height is known, so that is judged by the local clock, corrected by
its offset from block time, which takes a second or four blocks to measure. Protocol versions 1 and 2 have no random IDs. There, a resumed payment has only
this rule, and each batch costs one more read, of the latest height.

The first version applied that rule only to resumed payments. A running outbox then paid a pending payment although its repetition on another host had been rejected.
An independent review, by a model, then found that a repeated call did not store its time, and so got an earlier rejection after a restart. It now replaces the row.
It also found that the rows of two outboxes alternated in their tags, and so were resumed in one batch each, at 2.5 payments/s in version 2. A batch now collects all rows of its tag, or in version 2 of any.

A step of the wall clock between the call and the judgement still gave either wrong answer; a test with an offset of one hour confirmed the old rejection. Chain heights cannot replace the
clock: a call in an outage learns no height, and the chain is the same whether the call came before or after the rejection. A row now also stores the uptime and the boot's ID. The two clocks
bound the call's age, and a rejection within those bounds ends the payment with `UnorderedRejection`, unsent. **Cost:** after a reboot, that includes every equal rejection between the call's
known height and the boot, unless the batch has the outbox's tag. A rejection in spite of which a batch was signed is no longer judged again, because that batch can still pay.

An independent test of the clients, by a model, suspected three more cases, and tests confirmed them:

- A restored row that had long been rejected gave a corrected payment a `Conflict`. A call now waits for a resumed payment with any content.
- A row's height and time could be of a reversed chain, so that a later rejection counted as an earlier one, and the payment was paid. A row now names a block by its digest,
  and its height and time count only if the chain has that block.
- Block time was taken for a clock. While it was constant, every rejection appeared to follow the call. After a step of an hour, a later rejection appeared to precede it, and the payment was paid.
  A block's age now has bounds: by the present offset of block time and, if that exceeds `max_clock_skew_ms`, by the wall clock. Constant block time gives no upper bound.

**Cost:** a host whose clock is wrong by more than that skew gets `UnorderedRejection` for other hosts' equal rejections within its error of the call. **Limit:** a rejection from a time at which
block time was ahead, judged after block time is right again, can still be reported for a later call, which is then not sent. If the validators were down until their clocks were right, the chain and the queue
equal those of a later rejection with right clocks. So the only remedy is `UnorderedRejection` for every rejection by another host, which sends the call no more than now.
Expected to fail: `a_rejection_from_a_time_when_block_time_was_ahead_is_not_the_result`.

An independent test of the outbox, by a model, found two more:

- A leader whose clock was 4 s ahead, within the skew, made a later rejection appear earlier, and the payment was paid. The wall clock now always bounds a block's age too.
  Test: `a_leader_whose_clock_is_ahead_does_not_make_a_later_rejection_an_earlier_one`.
- A resumed payment ended with `UnorderedRejection`, although its earlier batch settled. The row now names the rejection in spite of which it is sent, before the batch is signed, and
  the lookup is repeated after the measurement of the clock. Such a retry waits for one write of the queue. Test: `a_resumed_payment_is_not_judged_by_a_rejection_in_spite_of_which_it_was_sent`.
  Another test stops the outbox at the submission of such a batch, and confirms that the next one needs no stored `checked_height`: `a_resumed_payment_does_not_get_a_later_rejection_in_spite_of_which_it_was_signed`.

A rejection whose own leader was 4 s behind still appeared to precede the call, and a test by a model then paid the payment. Heights cannot order the two, because the call learned none. But a batch ID has the
time of its signer's clock, and a batch precedes its block. So a block now counts as late by as much as the ID is ahead of it, which gives `UnorderedRejection`. A client limits its IDs to `max_clock_skew_ms` above the latest block
that it knows, so an ID that is ahead by over half of that gives no bound at all. Test: `a_leader_whose_clock_was_behind_does_not_make_the_outbox_pay_a_rejected_payment`.

**Cost:** the rejections of a host whose clock is ahead by over half of the skew give `UnorderedRejection`, at any age, unless they are below the call's known height. A clamped ID looks the same, so a bound would pay a rejected payment again.
Expected to fail: `an_old_rejection_whose_signer_was_ahead_precedes_the_call`. **Limit:** the ID shows nothing if its signer's clock was behind too, if its signer
knew only a much older block, or in protocol versions 1 and 2, whose IDs have the time of a period. The block and its batch then equal those of an earlier rejection with right clocks, after which the payment must be sent.
Expected to fail: `a_rejection_whose_leader_and_signer_were_both_behind_does_not_precede_the_call`.

An independent test of the clients, by a model, resumed a funded payment from a queue of release 0.3.0, and got a rejection from before its call. Such a row has no time, so it now ends with `UnorderedRejection`,
also if the rejection was its own. It is not sent in either case. Test: `a_row_without_a_time_gets_no_rejection_as_its_result`.

**Tests.** `crates/saltmarsh/tests/cli/outbox/rejections.rs`, and `a_batch_id_that_is_ahead_of_its_block_does_not_let_a_rejection_precede_the_call`.
