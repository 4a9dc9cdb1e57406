# Protocol version 6: approvals name their incarnation

## Problem

A signed batch dies with its ID's time, and a restart block is past that time. Approvals take hours to collect, so they sign no ID.
They name counters instead: `authority_revision` with the record of executed proposals, `membership_revision`, and `changed_height`. A restart with data loss rewinds all of these,
so [every reversed approval was valid again](bugs/reversed-approvals-execute-again.md).

## Options

| Option | Why not |
|---|---|
| The procedure raises both revisions above those of the reversed chain | Nobody knows them after a loss of all disks. Each step is a ceremony, and the old approvals are valid during it. |
| The restart block raises the counters | `membership_revision` and `changed_height` are in the validator set, so each restart would end an epoch. That is the case with the most special rules. A restart at an epoch's end also has no new block. |
| The ledger's state has the incarnation | The ledger would have to recognize restart blocks, and snapshots would change their format. |
| Signers grind each signature until its hash with the incarnation has leading zeros | It needs no new format, but an old signature passes by chance. |

## Decision

Each approval states its incarnation, and validators compare that with their restart records before they vote. The state and its formats stay as they are.
Catch-up and replay need no check, because a certificate includes f + 1 honest votes.

A proposal of the authority has a free `nonce`, so its first half names the incarnation in every protocol version. The validators' proposals and updates have no free field.
They get one, and a release that cannot decode it must not be a member, which is why this needs a protocol version. A network that was never restarted uses the old encodings.

The expected value depends on the block's height, not on the latest record. A validator that adopts a record can still fetch earlier blocks through consensus repair, and must find them valid.
Retroactive records do not count, for the same reason.

## Earlier protocol versions

The first plan was to withhold votes under version 5 too. But validators of release 0.5.0 would vote for such a block. With neither group a quorum, one group has sent finalize votes
for a block that the other cannot extend, and one faulty leader could stop a rolling upgrade. Under earlier versions, only the mempool applies the rule, and a faulty leader can bypass it.

No test can tell a new proposal of the validators from a reversed one under those versions. The mempool therefore fails closed on a restarted network: it admits only a proposal
that changes to version 6 and has no other effect. Updates stay allowed, because they replace the stolen keys that a restart reinstates.

## Cost

- A restart without data loss cancels pending approvals too. A record does not say whether data was lost.
- A restarted network must change to version 6 before its next change of members.
- `export validators`, `authority propose` and both `submit` commands read the restart records.
