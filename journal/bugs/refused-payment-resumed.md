# A payment was resumed after its terminal error

**Found by** a review of the outbox, by a model.

**Symptom.** A caller got `OldBatch`, which means that the payment was not sent. The next `open` resumed that payment.

**Cause.** A row of the queue stayed until all its payments had results, and was deleted after the callers had them. That is harmless only for results that the chain has.

**Fix.** A payment with a terminal error is removed from its row, and its caller gets the error once that is durable. Such an error now waits for one write of the queue.
A copy of the queue from before the error still resumes the payment, because nothing else records the error. No fix is possible: those files equal the ones after a kill
before the error, and the chain has no trace of an unsent payment, or of a reversed rejection. Resuming nothing would lose accepted payments.

A review of that fix, by a model, found that a failed write, as on a full disk, replaced the terminal error. A `Conflict` with a settled payment is now reported regardless, because the chain
keeps a remaining row from being paid. Any other error must stay a `Record` error, since its row can be resumed, but that now names it.

**Tests.** `does_not_resume_a_payment_whose_caller_got_a_terminal_error`, `a_failed_write_of_the_queue_hides_no_terminal_error`; expected to fail: `does_not_resume_a_restored_payment_whose_caller_got_a_terminal_error`.
