# A panic in an outbox's task left its callers waiting

**Found by** a review of the outbox, by a model.

**Symptom.** A command panicked on a worker thread, and still ran after 156 s. The cause of that panic was [fixed](archive-outage-becomes-gap.md), but any other had the same effect, such as one in a batch recorder.

**Cause.** Nothing observed the results of the tasks, and the waiters belong to the shared set of pending payments, which outlives them.

**Fix.** A panic in any task stops all of them and closes the outbox. Callers get `Closed`, which states that the payment may have executed, and the program exits with code 4 for it. The queue keeps its
payments. `close` then does not save the history in memory, which the panic may have left inconsistent; the next process reads those blocks again. Restarting the task was rejected for the same reason.

**Test.** `a_panic_in_a_task_closes_the_outbox_and_keeps_its_payments`.
