# Authorizing validator changes

## Problem

One validator changes its own keys without approvals, and that validator may be malicious. It must
not be able to block or impersonate another, or to end epochs at will.

## Decisions

| Attack | Rejected design | Chosen design |
|---|---|---|
| Register a transport key that another operator has announced. Keys are unique in a set, so the victim's change then fails, and its connections are attributed to the attacker. | Proof of possession for the voting key only | All three keys sign the descriptor. This adds a 2,420-byte signature, and the transport key must be present at signing. |
| Rotate a key to invalidate 101 collected approvals | Approvals bound to the epoch or the set digest | Approvals are bound to `membership_revision`, which an update does not change. |
| Rotate a key to invalidate a scheme change, which needs a descriptor from every member | Those descriptors bound to each member's `changed_height` | They are bound to `membership_revision` too. In exchange, a replacement overwrites an update made in the meantime. |
| Take another member's name | | An update cannot change the name. |
| End an epoch in every block; each keeps a certificate forever | | One update per validator and checkpoint interval. f = 50 validators can still cause 50 epochs per 1,024 blocks. |

An approver can withdraw its approval by replacing its administration key. One invalid approval
invalidates the change, so that verification can stop at the first bad signature; the collector
assembles the change again without it.

Applying one rotation at 151 validators measured 0.51-0.53 ms with Falcon-512 and 0.70-0.87 ms with
ML-DSA-44 (medians of three runs).

## Details of release 0.5.0

These add to [the manual](../docs/operators/governance.md).

### Updates

Anyone can submit the file. If the outcome is unknown, submit it again: a change applies at most
once. If a conflicting change becomes final first, `submit` says so and exits with code 1. A validator's next update is valid one interval after its entry changed, about 7 minutes by
default. Repeated updates of all validators share one epoch per interval, for which `submit` waits. A
first update never waits, and neither does one that comes n intervals after the last, so other
validators cannot block it. An export can come from a validator that is slightly behind; to include a
change for certain, pass the height that `submit` prints as `--min-height`.

When a [history backup](../docs/operators/operations.md#backup-and-restore) has a block of the new epoch, delete the old keys and their
copies. A quorum of leaked retired keys can sign a false history for auditors who have no
[pin](../docs/auditors/proofs.md#pinned-checkpoints). A [restart](../docs/operators/recovery.md#losing-more-than-f-disks) from an older backup needs the old
keys. Without `--backup`, `retire-keys` therefore leaves their deletion to the next `validator backup` that has such a block.
That keeps the keys that a later change has made current. Keys that no earlier set names, such as those of a pending request, are kept and listed. `retire-keys` itself fails if the keys have changed since the export.
It also deletes nothing while a `request replace` from this key directory can make a retired key current again. Any membership change revokes that request. If it was never signed or can get no
approvals, delete the file that the error names.

### The check before a submission

`submit` refuses any change after which fewer than a quorum could vote, and names the members that
could not. It counts a member that is voting now and, if its keys change, confirms through its API that
it has the next ones; and a new member whose process at `api_url` has the right genesis, ID and keys, the WAL of its
`validator init`, and the transport key of a running peer, from the genesis or its `transition_chain_file`. Both must support the next protocol version. `--allow-stall` submits anyway. The check relies on the validators'
unauthenticated answers. It does not see pending changes, or whether peers can reach a new `peer_address`.

### Refused values

Anyone assembles the genesis. The bytes are the same for any order of descriptors. Each
invalid descriptor, and each repeated name, key or address, is reported with its file. `assemble`
and `verify` also refuse values that cannot work: an advertised address such as `0.0.0.0`, a
`max_clock_skew_ms` below 100, or a `batch_ttl_ms` below `max_clock_skew_ms` + 4 × (`block_interval_ms` +
`view_timeout_ms`) or below 4 × (400 + `view_timeout_ms`).

### Parameters

[proof-format.md](../docs/reference/proof-format.md#genesis-and-validator-sets) has the ranges and defaults. The ceremony and
governance refuse a `view_timeout_ms` below 100, and timing with which batches would expire before they
execute; values that a network already has stay accepted. `submit` also refuses to lower `max_accounts`
below the number of accounts, or, without `--allow-stall`, `view_timeout_ms` below the median finality latency.

Unless `--parameter` sets them, a proposal of a higher version raises a `term_duration_ms` of 4,000 to the
60,000 of new networks, and keeps version 1's limit of 2^28 accounts.
