# A guard window of sparse blocks takes about 900 bytes per entry

**Found by** an independent test of the core, by a model.

**Symptom.** After 27,500 blocks with one reference each, a validator had 76 MiB instead of 52. A full window would take about 1 GB; no run filled one. The window alone takes 929 bytes per entry in a test of 100,000 blocks.

**Cause.** From reading: each block has a `BTreeMap`, whose smallest node has space for 11 signers. The window bounds entries, not bytes.

**Open.** No fix was tried. A sorted slice per block would need no change of the protocol.

**Expected failure.** `window_of_blocks_with_one_entry_takes_under_400_bytes_per_entry`.