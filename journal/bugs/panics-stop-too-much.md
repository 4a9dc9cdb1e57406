# A panic of a read could stop a quorum

**Found by** a review of the node, without a reproduction, by a model.

**Symptom.** None was observed. A client repeats a failed request at other validators, so one request that panics would stop them all. A refused thread would stop a node during an upload.

**Cause.** The process's hook made every panic fatal, and `Scope::spawn` panics if the system refuses a thread. The hook was also installed only after the threads had started.

**Fix.** A panic in a read job of the API's pools fails only its request, with status 500. Panics in submissions and on the API's I/O threads still stop the node.
The archive runs a request on its own thread if it gets no other. The hook precedes the start.

**Tests.** `worker_identifies_read_jobs_and_outlives_their_panics` covers the rule that the hook uses. No test causes a real panic in a process, or a refused thread.
