# Holds in the outbox

**Problem.** A guard protects a reference because every attempt enters the signer's log. A hold does too, but its acceptance does not: another bank signs that.
A record that is complete by its count can thus lack the acceptance. If the outbox took the hold for expired, a retry would pass the guard and pay twice.

## Rule

A recorded hold blocks its reference until the record has a second row with its outcome. Only consecutive proven pages from the hold's own receipt supply that row.
They end at the closing resolution, or at a block beyond the deadline. The record's position plays no part, so no rule of its repair had to change.

| Detail | Reason |
|---|---|
| The first page must contain the hold | The feed of a third participant has no resolution either, which would look like an expiry |
| The second row has the hold's cursor | Counts list each cursor once |
| Its anchor is the block of the resolution, or the certified block that proved the expiry | A reversal can remove an acceptance and keep its hold |
| An expiry needs one proof that covers the certified blocks of all pages | Pages of two chains can lack an acceptance that one of them has. At first only the outbox proved its anchors, and `wait_for_hold` reported an accepted hold as expired. |
| The index by content includes holds, and a match is then resolved | The duplicate check must see a hold that was accepted while no outbox was open |
| A waiting call leaves its batch job | 400 jobs would otherwise bound the open holds, and delay plain payments |

## Rejected options

These were reasoned, not built.

- **Resolutions in the record's position.** The position would have to advance through pages whenever any hold is open. Pruning would then cause a gap for all references, instead of one.
  The record would also need a list of its open holds, in a row that each transaction reads.
- **One reader of the feed for each call.** At 5,000 holds per second, thousands would download the same pages. One reader serves all, and returns to the lowest cursor that a hold needs.
- **A new outcome for an expiry.** `deadline_passed` already means that the reference is unpaid and can be retried, so callers need no further case.
- **Returning the receipt of a resolution.** After a crash, a repeated acceptance gets `hold_not_open`, although the bank was paid. `accept_hold` returns the hold's outcome instead.

## Other readers

Three readers took every outcome other than `settled` for a rejection. `batch` and `find` exited with 3 for an open hold. `find_payment` missed the acceptance, and
counted it as a payment of the payee's bank. A resolution now belongs to the signer of its hold.
A review found a fourth: `transfer --batch-id` took an accepted hold for an unpaid batch, and paid again under another reference.

## Limit

An outbox reads the outcomes of other hosts' holds only while it is open. If it closes first, and the validators then prune those blocks without an archive, that reference is refused.

## Checks

The tests are in `tests/cli/outbox/hold*.rs`. Each of these faults made one fail: an expiry by the page's certificate, a resolution as its signer's payment, an anchor
at the hold, no holds in the index by content, a late deadline in a shared batch, and a search that ignores resolutions. All but one were applied together.
The test with killed commands was not seen to fail.
