# Python aborted at exit while its own signer was running

**Found by** an independent test of the clients, by a model.

**Symptom.** A program cancelled a payment and ended while its signer waited for a remote service. The process died of `SIGABRT`.

**Cause.** The SDK calls a signer on its own thread. A finalizing interpreter ends a thread that takes the GIL with `pthread_exit`, which cannot unwind Rust frames.

**Fix.** After the last `atexit` callback, the SDK starts no further call of a signer, and waits for those in progress.

**Cost.** A blocked signer delays the exit by 10 s, unless a signal interrupts that. A signer that continues just after that time can still abort the process.

**Test.** `test_exits_normally_while_a_signer_is_running`.
