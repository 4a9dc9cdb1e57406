# A validator cannot catch up on a loaded link

**Found by** an independent test at the limits, by a model.

**Symptom.** With 48 Mbit/s of transfers on links of 100 Mbit/s, one of four validators did not rejoin after 5 s of downtime until the load had ended.

**Cause.** Not traced. Probably the leader keeps sending it shards, which leave catch-up less than the rate of the chain.

**Open.** No fix was tried. The leader could omit the shard of a peer that is catching up.
The simulator does not reproduce it: on saturated links of 10 Mbit/s, the validator rejoined in 16 to 19 s.
