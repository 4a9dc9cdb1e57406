# A guard window of sparse blocks took about 900 bytes per entry

**Found by** an independent test of the core, by a model.

**Symptom.** After 27,500 blocks with one reference each, a validator had 76 MiB instead of 52. A full window would take about 1 GB; no run filled one. The window alone took 929 bytes per entry in a test.

**Cause.** Each block had a `BTreeMap`, whose smallest node has space for 11 signers. The window bounds entries, not bytes.

**Fix.** A block in the window is a slice, sorted by signer. A million blocks with one entry each take 313 bytes per entry, without the hash tables that the first lookup builds.

**Test.** `window_of_blocks_with_one_entry_takes_under_400_bytes_per_entry`.
