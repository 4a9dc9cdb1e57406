# A build of the account index filled a small disk again and again

**Found by** a model, while it examined why a replaced disk of 140 MB regained its archived history slowly.

**Symptom.** The build's temporary file grew until free space was below `storage.min_free_bytes`, where submissions are refused. The build then stopped, deleted the file,
and started over with the next window, which it read from the archive. No build ever finished.

**Cause.** A build checked only that the free space was above that limit, not that its files would fit.

**Fix.** A build starts only if its estimated size is free. Queries read the blocks meanwhile.

**Not the cause of the delay.** The validator reads all 676 MB of that archive at the test's 4 MiB/s, which takes 161 s. Peers supply some of those blocks meanwhile,
and each of their segments is read from the archive again before it is pruned.

**Tests.** `estimate_covers_the_disk_space_of_a_build` and `build_of_the_account_index_starts_only_if_its_files_fit`.
