# Pruning against an empty mount point

- **Found by** independent tests of storage and of the host environment, each, by a model.
- **Symptom.** While its archive was unmounted, a validator uploaded to the bare directory, read that back and pruned. After the mount, the transfers were in neither place, and a new partial catalog hid blocks that the archive did have.
- **Cause.** Any existing directory counted as the archive.
- **Fix.** The archive has an object with a random name, which the data directory remembers. The writer checks it after each listing, and again before it records or deletes anything. At a start it compares its catalogs with the archive, which regains the hidden blocks.
- **Rejected.** A marker with a fixed name: a second validator with a new disk could write it to the same bare mount point. A configuration key that accepts an empty location: it would also accept every later mount point.
- **Costs.** At least three more listings per window. A lost archive needs the object `identity/accepted`.
- **A replaced disk.** The first fix left a validator with an empty data directory to adopt an empty mount point. Its lost WAL distinguishes it from a new
  validator: such a start now leaves the file `archive-required`, after which only an existing archive, or `identity/accepted`, is adopted. That also refused a deliberately
  emptied archive, which 0.3.0 accepted, so a validator without a prune policy now uploads there provisionally.
  An independent test, by a model, showed that a mark in the data directory is lost with a restore, so the archive has it. Only the first start with a newly
  configured location still creates an archive; nothing can show where the operator meant it to be.
- **A replaced machine.** An independent test of the operator's procedures, by a model, found that `validator init` gives a replacement an intact WAL. It pruned 3,072 blocks against
  the mount point, and then refused its real archive. A start with an empty store now also leaves `archive-required` if the key directory lacks the validator's first voting key.
- **Tests.** `validator_with_a_replaced_machine_creates_no_archive_at_an_empty_mount_point`, `empty_data_directory_does_not_prune_against_an_empty_mount_point`, `validator_with_a_replaced_disk_creates_no_archive_at_an_empty_mount_point`, `replaced_disk_without_a_prune_policy_archives_provisionally_at_an_empty_location`, `neither_writes_to_an_empty_mount_point_nor_prunes`, `regains_the_intact_transfers_that_the_release_no_longer_served`. `archives_the_remaining_blocks_in_a_replaced_empty_store` asserted the bug; it now requires the refusal, and then the old result after the operator's step.
