# Four storage faults had the wrong effect

- **Found by** independent tests of storage and of history reads, each, by a model.
- **Symptom.** A deleted archived index was never rebuilt. A full disk during an upload exited with 74 and no cause. A hung archive directory ignored the timeout. A damaged snapshot made a balance proof a 404.
- **Cause.** A failed index read was indistinguishable from an outage. The upload thread only logged local errors, and the next writer did not know them. Two directory calls ran outside the request. The prover reported an absence from an older snapshot.
- **Fix.** The writer compares a failed index read with a listing. Local errors stop the validator, and later writes repeat the first cause. The directory calls are part of the request. Absence from an older snapshot is `history_unavailable`.
- **Tests.** `rebuilds_an_index_whose_object_was_deleted`, `later_writes_report_the_full_disk_that_failed_the_first`, `damaged_snapshot_does_not_make_a_new_account_absent`. `hung_directory_delays_neither_a_request_beyond_its_timeout_nor_the_shutdown` blocks in a pipe; a hung `stat` would need FUSE.
