# Clients without a token exhausted a node's memory

**Found by** an independent test of the API, by a model.

**Symptom.** 250 connections sent 8,000 bytes each to `/v1/sessions`, one byte per segment. The node's memory grew by up to 3 GB.

**Cause.** The route kept every chunk of its body, and each chunk retained a read buffer of 8 KiB. No budget counted them.

**Fix.** It copies each chunk into one buffer, which counts toward the memory of the connection's requests. The three other routes with a body already copied and counted theirs.
Responses without a reservation are shared or have a small fixed size.

**Rejected.** The shared budget for requests without a token. Strangers could exhaust it and prevent every session, whereas the connections' budget evicts the heaviest address.

**Tests.** `slow_bodies_of_session_requests_stay_within_the_memory_bound` measured 569 MB before, against a bound of 268 MB.
