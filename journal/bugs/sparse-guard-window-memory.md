# A guard window of sparse blocks takes about 900 bytes per entry

**Found by** an independent test of the core, by a model.

**Symptom.** After 27,500 blocks with one reference each, a validator had 76 MiB instead of 52. A full window would take about 1 GB; no run filled one.

**Cause.** From reading: each block has a `BTreeMap`, whose smallest node has space for 11 signers. The window bounds entries, not bytes.

**Open.** No fix was tried. A sorted slice per block would need no change of the protocol.
