# A fork or a copy of the state directory lost stored payments

**Found.** An independent test of the SDKs, by a model, and a model's review of the code. A forked worker, or a process that had copied its own state directory,
reported 20 payments as stored, and none was resumed. A worker that outlived its parent kept the parent's payments from being resumed.

**Cause.** SQLite relies on POSIX locks, which a child does not inherit and which any `close` of the file releases. Another process then took itself
for the last one and deleted the WAL. Conversely, a child does inherit the `flock` that marks an outbox as running.

**Fix.** A lock file serializes the writes, and the queue is open only during a transaction. The record keeps its WAL, so that lookups continue
during a write, and holds SQLite's two lasting locks a second time as open file description locks. `pthread_atfork` handlers wait for the running
transactions, close the connections, and close the lock files in the child.

Refusing to open an outbox after a fork would have broken documented use. A first version deleted the queue's journal after each transaction, which
made 6 of 81 `shutil.copytree` calls fail; it is now truncated. In 84 forks under load, beside a process of release 0.3.0, the longest `fork` took 37 ms.
A process that is paused during a write now also delays other processes' `open`, which fails after 120 s.

**Tests.** `test_resumes_the_stored_payment_of_an_ended_process` in `python/tests/test_processes.py`.
