# Storage failures of the million-seed campaign

Six seeds of revision df9f1d5 failed on a storage check. They have two causes. No stored format changed.

## The WAL outlived flushes by backfill

Seeds 132375, 191435, 441124, 605374 and 845162 exceeded the WAL bound by 140 to 756 bytes.

The small excess suggested that the bound omitted some framing overhead. That was wrong: the check
runs once per view, so it reports any steady growth just above the limit. A log of every frame showed
17 to 25 files, none of them free, covering 16 to 27 views, while the block store was never more than
3 or 4 views behind. The released key had not advanced in the last 40 syncs.

Only the archiver's own flush released WAL records, but each backfilled range flushes the store too.
Those flushes also reset the count of unflushed bytes, so the 3 MiB threshold did not trigger. A
validator that voted during backfill therefore kept up to a whole `flush_interval` of durable blocks
in its WAL.

| Option | Result |
|---|---|
| Derive the bound from the last release | Rejected: it would accept a WAL that is never released. |
| Release before each WAL sync | Not built: it adds a block store lock to every vote. |
| Release up to the durable tip in every archiver step | Chosen. It needs no I/O, and lags by at most one step of 330 ms. |

The bound is unchanged. The five seeds pass with the release, and fail with the same sizes without it.
The test is `wal_records_are_released_after_a_flush_that_the_archiver_did_not_start`.

## One lost payload blocked all of backfill

In seed 22363, three of four validators lost their disks in turn, and the fourth pruned the payload
of block 19. It existed nowhere, and one claim is less than the f + 1 that record a payload as pruned.
The three requested block 19 forever. They never requested its header or the blocks between it and
their snapshots, of which only one copy was left.

| Option | Result |
|---|---|
| Record the payload as pruned after one claim, if all other peers refuse | Rejected: one faulty peer could make data loss read as pruning, and clear `saltmarsh_sync_missing_blocks`. |
| Leave the payload missing, store its header, and continue after the claimed range | Chosen. The payload is still requested, and every block has a history path. |

The checker was wrong too. It took a member without missing ranges to have the whole history, although
that member had pruned a payload, and so required a repair without a source. It now exempts a payload
that no honest member has and at most f have pruned. Headers, validator sets, finalizations and all
other payloads are still required. With the corrected checker alone, the seed still fails; with both
changes it passes. The test is `payloads_that_no_peer_supplies_do_not_block_the_rest_of_the_history`.

## A payload that is damaged at every peer

That fix skipped only a range that some peer claims to have pruned. A damaged payload still blocked
the rest of its gap, because `Unavailable` does not name the next available height.

| Option | Result |
|---|---|
| A response that names that height | Rejected: 0.1.0 suspends the sender of an unknown message. |
| Advance by one block | Rejected: each lost block costs two requests to every peer. |
| Doubling steps, or backwards from the gap's end | Rejected: intact blocks between two lost runs can be missed forever. |
| Random steps with a doubling bound, repeated | Chosen. |

The search counts failures apart from the request for the oldest block, which keeps every peer in its
backoff. The test is `payloads_that_are_damaged_at_every_peer_do_not_block_the_rest_of_the_history`.
