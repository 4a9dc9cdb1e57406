# Catch-up consumed the disk reserve, and the validator could no longer start

**Found by** an independent test of the storage, by a model.

**Symptom.** An archive outage filled a disk, and the chain grew by 1.1 GB meanwhile. The operator deleted the reserve of 1 GiB, as documented.
Catch-up used all of it before the first upload was verified, so nothing was pruned. Every later start exited with code 73.

**Cause.** Low space paused only backfill. The free space was also measured only between the archive thread's steps, during which catch-up can write hundreds of megabytes.

**Fix.** Catch-up and a follower's subscription pause below 128 MiB, which leaves the space for a start, for catalogs and for pruning. The sync thread measures the space after each step that imports.
A pause does not count as a stall, because that would start a snapshot download.

Two other rules were rejected. A pause below `min_free_bytes` makes consensus wait for an archive: in a long outage all validators reach that limit, and one that restarted could not rejoin.
A pause only while segments await their verification misses the first 5 s, before any segment is selected.
For the first reason, a catch-up of at most 10,000 transfers still proceeds.

**Cost.** A validator with less than 128 MiB and nothing to prune now stays behind, where it used to catch up until its disk was full.

**Tests.** `long_catch_up_writes_nothing_until_the_disk_has_space`, `short_catch_up_completes_on_a_full_disk`.

**A fault of the first fix,** found by an independent test of it, by a model: a payload's age was measured from the tip, which the pause stops. With only `max_payload_age_s`, the pause never ended.
The age now counts from the latest verified finalization: `paused_catch_up_prunes_by_the_time_of_its_target`.

**Open.** The original reproduction still fails. The validator starts and prunes, but is not ready within 120 s. It has 455 MB free, which is below `min_free_bytes`; why pruning frees no more is unconfirmed.
