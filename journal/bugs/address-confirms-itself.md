# A previous address counts toward its own confirmation

**Found by** an independent test of the latest fixes of restarts, by a model.

**Symptom.** A client listed four validators. One relayed `/v1/identity` to another's previous address, which had its transport key, and two were silent. That address got the token, as with release 0.5.0.

**Cause.** `probe_epochs` counts the address under verification among the f + 1 answers.

**Open.** No fix was tried, and no test shows it.
