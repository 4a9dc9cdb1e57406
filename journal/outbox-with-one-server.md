# The outbox with one untrusted server

**Problem.** The outbox compared its record with the length of the reference log, as validators stated it. One validator could understate that length and hide
the payment too. The record then stored a position that lacked it. A guard stopped the second payment, but a query answered that the reference was unpaid, unless f + 1 validators
were asked. A client with one endpoint had no protection. Most [faults of the repair](record-repair.md) began with such a position.

## Rule

Since protocol version 5, the position advances only by a proof from one server:

- A page of the feed shows that it omits nothing.
- A head shows the length of the log. If the record's count and this process's verified payments add up to it, nothing is missing.

So no position in version 5 lacks a payment, unless one from before that version does. The first head reveals that, and the old repair then runs.
No page without such a proof crosses into version 5. Before, the page that started below the upgrade could skip any later block.

A head needs its own route. A page ends with a head only if it reaches the end of the feed, which a busy feed's pages may never do.
While the outbox pays, it asks for the head under the certificate of its last acknowledgement. That saves 67 KB per request with 151 validators.

## Why not pages alone

That rule is simpler, but three cases need the head's count.

| Case | With pages alone |
|---|---|
| The validators have pruned blocks with incoming payments only | A gap, although the record is complete |
| A command pays once a day, at a bank that receives a million payments | It first downloads all of them, at about 500 bytes each. A head is one request. |
| Bulk payments | Each receipt is downloaded and verified a second time |

The count cannot show a resolution, which enters no log. The outcome of a hold therefore has [its own rule](outbox-holds.md).

Nothing of the repair could be deleted. Networks of versions 3 and 4 still pay, and a rollback or a gap still counts the record's payments against the head.

## Checks

The tests are in `tests/cli/outbox/proven_feed.rs`. We also ran 90 tests of the outbox once with version 5 instead of 3 or 4, and 87 passed.
The other three are in `gaps.rs`, and their proxies imitate only the unproven pages.
