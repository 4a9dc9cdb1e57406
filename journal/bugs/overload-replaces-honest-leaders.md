# An overload replaces honest leaders

**Found by** an independent test of the network, by a model.

**Symptom.** Under an overload, honest terms failed and throughput fell. Finality had a gap of 16 s, and 65% of the transfers expired.

**Cause.** Every validator sends a new leader its backlog at once. On a narrow link, that delays the votes, and the leader misses the expected service rate.

**Fix.** [Flow control](../flow-control.md), with the [payload window](../payload-window.md) and the [timeout rules](../timeout-rules.md). It remains open on links of 8 Mbit/s.
