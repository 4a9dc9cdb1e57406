# Idle HTTP/2 connections retain memory beyond the limit

**Found by** an independent test of the API and the client, by a model.

**Symptom.** A participant fills the header tables of 700 HTTP/2 connections. They retain 1.4 GB, beyond `max_memory_bytes`, so it can exhaust a node's memory.

**Cause.** Not traced. Probably each entry of the table retains its read buffer, which the budget of a connection does not count.

**Open.** No fix was tried, and it has no test.
