# Storing the restart record

## Problem

After a restart with data loss, the reversed chain and the current one share a network ID and object names. Release 0.4.0 told them apart by
views and timestamps. Its archive compared views in three places, copied each overwritten object to `replaced/`, and overwrote reversed certificates
with a marker. Each step needed a successful read, so each had a retry state, and one of those states was lost at a process restart.
A reversed data directory stayed valid until a peer contradicted it.

The [restart record](../docs/reference/proof-format.md#restart-records) names the height at which the chains diverge. This page is about applying it to stored data.

## The data directory

| Option | Result |
|---|---|
| Move the whole directory aside | Not built. It is simple, but a validator that lost ten blocks would download years of history, at 360 GB a day. |
| Lower the tip, and leave the files | Not built. A rebuild of the location index takes any record of the right height, and a read does not compare it with the header. |
| Export only the reversed blocks | Not built. No command could read them. |
| Link everything into `reversed/N/`, then truncate in place | Chosen. `saltmarsh audit` reads the copy. Only `blocks/` is copied, and only segments with a reversed record are rewritten. |

The history file is written last, and the caller repeats an interrupted change from the copy in `keys/`. So no intent file is needed.
The headers are erased after the commit, because they decide what a repetition does. `interrupted_reversal_loses_nothing_and_is_completed` fails every
operation and every sync in turn.

The first plan raised the version of every directory. That would have prevented a return to 0.4.0 during an upgrade, so only a directory with a record has version 5.

### Repairs of the design

- **"Names no incarnation" is not a state.** Operators sign the record of an old restart after the upgrade, so a directory of the new release can name the first
  incarnation and still hold the restarted chain. The rule is therefore the same for all directories: a stored restart block proves its record and all earlier ones.
- **The header can be pruned.** The design required a header above the restart height. With an archive and a prune policy, no validator has the header of an old
  restart, and signing its record would have truncated all of them at once. At first, the tip's view decided without that header.
  An [independent check](restart-record-check.md) replaced this guess with a hash.
- **The tip can fall further than the restart height.** It needs a local header and frontier. If everything below is pruned, it falls to genesis, and the validator downloads a snapshot.

## The archive

A window belongs to the incarnation that made its last block. The window of the restart block is therefore stored twice, and the older copy is a source for its lower blocks.

- **Retroactive records.** Release 0.4.0 wrote the restarted chain without a prefix, over some windows of the reversed one. Without a prefix, the new chain would
  overwrite the rest. With only a prefix, its old windows would vanish. So it writes to its prefix, and reads fall back to the previous one.
  The first version fell back after a failed read. That raised `saltmarsh_archive_failures`, and thus an alert, for each read of an old window. It now lists the directory first.
  Both cost one more request.
- **No record yet.** Deleting `replaced/` would have let a survivor of an old restart destroy the current chain's objects. A validator now refuses to write to a window whose last header
  differs from its own, if the metadata and the block agree on that header. Damage does not change both alike.
- **Release 0.4.0** would audit the reversed chain and pass. Two fixed objects make its audit fail and its validators refuse the archive.

One comparison of views remains in the audit, and one in `recover plan`. Both skip the reversed windows that 0.4.0 has left above its tip.

Lost: 0.4.0 could restart a second time from a newer backup of the first chain, and regain its objects from `replaced/`. A record is now final, because clients drop payments when they see it.

## Proofs

A verifier could accept any proof whose view exceeds the record's, without a link. That is wrong whenever a reversed chain has reached a higher view, as the vector
`reversed-in-a-higher-view` shows. So the restart block is a pin, and later proofs need a link. Views only improve the error message.

## Backups

While block time is ahead, it is constant, and the stored tip shows no age. `backup` accepted any new block, also one from catch-up. Asking `/health/ready` would need the API's address
and certificate name, and a status file would outlive its process. The validator now holds a file lock while its flushed tip is current.

## Details of release 0.5.0

These add to [the manual](../docs/developers/storage.md).

### Restarts

A [coordinated restart](../docs/operators/recovery.md#losing-more-than-f-disks) can reverse stored blocks, which must then never be served. A data directory and each backup
therefore name their [restart history](../docs/reference/proof-format.md#restart-records). When a validator learns of later restarts, its data is valid below the lowest of their heights.
If it has the block of one of them, only the restarts after that one count. For example, restarts at heights 400 and 300 leave an older directory its blocks up to 299.

Before it opens anything else, the validator moves the WAL and the reversed blocks, certificates, snapshots and indexes to a new `reversed/N/`. A crash only repeats that work.
The WAL then counts as lost. The tip falls to the highest valid block whose header is local.
Until peers supply the restart block, the last blocks can lack a certificate, which an audit reports as `unverified`.

If blocks were reversed, `reversed/N/` has the whole previous history, which `saltmarsh audit` reads. It consists of hard links and a copy of `blocks/`.
Those links keep pruned segments on the disk, so move the directory to other storage.

The record of a restart by an earlier release is signed later, when its block's header may be pruned. The record therefore also has the history root of that block's window,
which pruning keeps. A directory that has neither the header nor that root cannot prove its chain, so its data counts as reversed.
