# A forgotten vote in a later epoch

## Problem

Nine of a million seeds (27563, 66898, 156786, 319296, 431824, 459769, 754875, 966693, 973219) failed
like this: `R4: node 3 signs nullify(0/31) with a lost WAL, after a vote in (Epoch(1), View(29))`.

One validator obtains the finalization of an epoch's last block before its peers, votes in the next
epoch, and loses its disk. Its peers are still in the old epoch and propose that block again (E1).
The validator ends its query there, abstains, and votes in the old epoch. The checker ordered votes by
(epoch, view), so it rejected every vote of the old epoch.

## The protocol is safe

- A vote signs its epoch, so the new vote cannot conflict with the forgotten one. R4 covers the
  forgotten votes of the old epoch as usual.
- The remaining hazard is a lost mark that is cleared in the old epoch, because the next epoch would
  then start without a query. Let b be the view in the last block's header. The forgotten vote implies
  a finalization in a view w ≥ b. One of its honest signers is among the q peers whose answers count,
  so c + 1 ≥ w. The mark is cleared only by a final header with a view of at least c + 3 > b, and the
  epoch has none above b. The next epoch therefore starts lost, with a new query.

This depends on comparing the header's view. A repeated proposal can be finalized in a view above
c + 2, so the certificate's view would be unsafe.

## Options

| Option | Result |
|---|---|
| Forbid the old-epoch vote in the protocol | Not built. The validator cannot know that the epoch has ended, and its peers may need its vote to finalize the last block again. |
| Only compare views per epoch in the checker | Not built. Weaker: it accepts a mark that is cleared in the old epoch, followed by a restart. |
| Compare per epoch, and require the finalized tip to be above every earlier vote of any epoch when the mark is cleared | Chosen. The validator's code is unchanged. |

## Results

The nine seeds and seeds 0 to 4,999 pass. Seven of the nine have no intact quorum left and skip the
liveness phases, so `wal_stays_lost_until_the_epoch_of_its_forgotten_vote` scripts the scenario up to
the first new vote in the next epoch. It fails if the certificate's view clears the mark.

Every recovery mutation is detected; the last two are new.

| Mutation | First failure |
|---|---|
| `s3_votes_during_recovery` | seed 0: R1 |
| `r1_lost_wal_is_trusted` | seed 58: conflicting votes |
| `r2_rollback_is_not_detected` | seed 15: R2 |
| `r3_clients_are_served_during_recovery` | seed 0: P4 |
| `r4_no_abstention` | seed 64: R4 |
| `r4_abstention_is_one_view_shorter` | seed 103: R4 |
| `r4_one_answer_fewer_suffices` | seed 406: R4 |
| `r4_lost_mark_is_cleared_by_the_certificate_view` | seed 23: R4 |
| `r4_lost_mark_is_cleared_by_an_epoch_change` | seed 7: R4 |
