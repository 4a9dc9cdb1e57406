# Restarting after more than f lost disks

## Problem

A validator with a lost WAL needs answers from n − f voting peers (R4). With more than f lost, none
gets them, and the network stalls for good. With fewer than four validators one lost disk is enough.

## Options

Only the last one was built. The others were rejected by argument, not by measurement.

1. **Copy a survivor's history and clear the lost flag.** The block store trails the WAL by seconds,
   so the copy can lack acknowledged blocks. Worse, a lost validator may have been the only one to
   assemble the last finalization. The survivors then hold just the block and their own finalize votes.
   The lost validators, with the survivors that missed the block, can nullify its view.
2. **Also copy the survivors' WAL blocks and certificates.** The block is kept, but the lost validators
   resume in views where they have voted. One that forgot its nullify vote now votes to finalize that
   view, which is evidence against an honest operator and violates S2.
3. **Abstain through c + 2, as R4 does.** More than f abstain, so no certificate forms and no view ends.
4. **A restart record that tells consensus to treat a range of views as nullified.** This works, but
   adds an uncertified way to advance to the voting rules, and every validator must be given the record.
5. **Sign an ordinary finalization offline.** Its block is an empty child of the highest notarized
   block in any report, 100 views later. S3 then forbids every vote that could conflict with a forgotten
   one. Consensus, catch-up, proofs and the audit are unchanged, and a validator that took no part
   follows the certificate. No single operator can clear a lost flag: that takes a quorum's signatures.

A variant of 5 saves one exchange of files: journal the vote, clear the flag, and let the running
validators assemble the certificate. But before it exists, a validator can fetch an old notarization and
vote to finalize it, as in option 2.

The reports first had to carry enough blocks for any lag. That is unnecessary: a lost validator already
downloads the chain without voting, so the procedure starts by running it.

## What remains

- If the highest block ends an epoch, it can have no child, and the next epoch's first view is fixed. With
  f + 1 intact members of the new set that never entered the epoch, a forgotten vote can only be a
  notarize or nullify vote in that view. The first version permitted a second notarize vote there.
  Abstaining would stall as in option 3, so a lost signer now journals a nullify vote, and V2 permits no
  notarize vote after it in that view. `--accept-data-loss` waives the f + 1, and with it this guarantee.
- A signer cannot withdraw its vote, so operators compare the digest before signing.
- The exhaustive models do not cover this procedure. `saltmarsh-sim/tests/sim/restart.rs` and
  `saltmarsh/tests/cli/disk_loss.rs` do.

## A signer that starts too early

Two signers that started before `finish` voted with a returning validator, and finalized another block at
the restart height. A marker file or a new record type would have missed votes that 0.2.0 signed. A start
instead recognizes the vote itself: no other finalize vote is 100 terms above every journaled certificate.

## A survivor of the other history

After a restart with data loss, catch-up showed a survivor the fork only once the new chain was higher, and
in the same epoch. A stalled validator now also requests finalizations of peers that claim anything else.
With four processes it exits 3.2 s after its start. Probing every 3 s regardless let two false claimants
raise the requests of a 40 s stall to 52, against a test limit of 50, so an answered claim is not probed
again. If every peer's key rotation was reversed, no connection forms, and the survivor only reports a stall.

The [restart record](restart-record.md) has since replaced parts of this, with their tests.

## Details of release 0.5.0

These add to [the manual](../docs/operators/recovery.md).

### R6

- **R6** If R4 cannot end, operators stop every validator and exchange the contents of their WALs. A
  quorum signs finalize votes for an empty child of the highest notarized block that any of them holds
  (for that block itself if it is the last of its epoch).
  A faulty peer can replay the certificates of a reversed chain, so that view must exceed all of them, although no disk may show them.
  A chain has at most one term per millisecond. The restart term is therefore 100 plus the milliseconds from the genesis to the median time of the reports.
  If a reported certificate or an earlier restart has reached that number, its term is added.
  The child's timestamp is `batch_ttl_ms` + 2 `max_clock_skew_ms` + 1 after that median and after its parent's, and as much again for each restart that it reverses.
  Every batch of a reversed chain has then expired. Both bounds hold unless more than f clocks were wrong.
  This view has no notarization. A signer does not start until it has stored that finalization, and is then no longer lost. By D1,
  any f + 1 honest intact WALs include every final block, so the chain is preserved. If the block ends
  an epoch, a lost signer also journals nullify votes for indexes 0 and W of the next epoch's first
  term, since it can have voted only between them. By N2 and S2 it signs nothing else in those views.
  If that plan may lose data, the reversed chain can have used any view of the next epoch. Every signer is then lost until a restart of that epoch.

### Outdated reports

A report has the stored height and all later blocks and certificates of the WAL. It therefore includes
a block that its validator voted to finalize, even if only a lost validator saw it become final.

A report of an earlier attempt can lack such blocks. So an intact WAL counts only if its validator was connected to the latest process
of every reporter with a lost one. `plan` lists any other report as outdated: return to step 1.

### The archive

- `plan` also reads this validator's [archive](../docs/operators/archive.md), and prints the heights and the time of certified blocks there that the restart would reverse. The archive lacks the
  latest incomplete window, so more can be lost. `sign` then requires `--accept-data-loss`, which does not change the digest. An unreadable archive is reported, and does not prevent a restart.
