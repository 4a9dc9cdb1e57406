# A status request hides a reversal from a running feed

**Found by** an independent test of the latest fixes of restarts, by a model.

**Symptom.** A client listed one follower, which omitted the restart record and refused block proofs. After one `get_status`, its feed kept a reversed credit and skipped a payment. Release 0.5.0 fails with `unconfirmed`.

**Cause.** `read_report` pins the endpoint internally. `link_block` gives a pinned client the weaker check for heights, and then replaces the shared tip.

**Open.** No fix was tried, and no test shows it.
