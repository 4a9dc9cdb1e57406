# A payment was resumed after its terminal error

**Found by** a review of the outbox, by a model.

**Symptom.** A caller got `OldBatch`, which means that the payment was not sent. The next `open` resumed that payment.

**Cause.** A row of the queue stayed until all its payments had results, and was deleted after the callers had them. That is harmless only for results that the chain has.

**Fix.** A payment with a terminal error is removed from its row, and its caller gets the error once that is durable. Such an error now waits for one write of the queue.
A copy of the queue from before the error still resumes the payment, because nothing else records the error.

**Test.** `does_not_resume_a_payment_whose_caller_got_a_terminal_error`.
