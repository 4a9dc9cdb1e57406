# Data of a later release

## Problem

One start of 0.1.0 on a version 2 directory could not decode the commits, took that for damage, moved the
tip to the last version 1 block and deleted the snapshots. The audit then passed, without the later transfers.

## The marker

| Option | Result |
|---|---|
| A new file with the version | Rejected. Released programs do not read it. |
| Make `lock` a directory | Rejected. They stop earliest, but with an I/O error that systemd retries. |
| Raise the version of every envelope | Rejected. Slot checksums include it, so every header would be rewritten. |
| Raise it in the WAL's manifest and the commits | Chosen. Both releases check these two first. |

The marker rises at the first start, not with the protocol version, because a release can store new
values, such as leader states, within a version. The real 0.1.0 and 0.2.0 programs exit with 78 and change
no file. On a restored backup they first create an empty, lost WAL, which means the same as none.

## Blocks above the tip

Failing the audit on every such block was the first plan. But a backup copies the commits first, so any
backup of a busy validator has some, as does a crash during a flush. A rebuilt commit differs: its segment
sizes include those blocks. The audit fails on them and on a snapshot above the tip, and only names the rest.
