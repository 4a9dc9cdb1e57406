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
