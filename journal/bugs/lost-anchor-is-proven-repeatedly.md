# The first call after a lost archive takes over two minutes

**Finder.** An independent test of timeouts and lost archives, by a model.

**Symptom.** With default timeouts and a record that ends in the lost blocks, it took 125 to 150 s, which is 7 to 9 read timeouts. Without a record it took 3 read timeouts, and with a read timeout of 5 s it took 4.

**Probable cause.** `prove_anchors` dates a proof from its request. One with a failed read takes 17 s, which is above `MAX_PROOF_AGE`, so the next lookup repeats it.

**Status.** Open; no fix was attempted, and it has no test. The manual, which said "a few read timeouts", now has the measured time.
