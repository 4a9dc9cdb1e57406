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

No proof shows that a block is the latest. A client with validators asks those that it lists, as before. One with only untrusted followers could not report a rejection at all,
because none of them counts. It now requires a block near its own clock.
At first a settlement needed no such block. But that client asks nobody for restart records, so a follower could keep reporting a reversed payment as paid. Each proof of the anchors now needs one.

## Why not pages alone

That rule is simpler, but three cases need the head's count.

| Case | With pages alone |
|---|---|
| The validators have pruned blocks with incoming payments only | A gap, although the record is complete |
| A command starts at a bank that has received about 300,000 payments | It first downloads all of them. That took 6.0, 4.1 and 3.8 s, instead of 0.07, 0.14 and 0.14 s. |
| 200,000 payments in bulk | Each receipt is verified twice. The client used 3.1, 3.2 and 3.3 s of CPU time, instead of 2.5, 2.8 and 2.9 s. The elapsed times overlap: 2.2 to 3.2 s, and 2.2 to 3.0 s. |

For these figures, the example `outbox_benchmark` read the feed up to each head, or did not, in alternating runs. That one line was not committed.
It was an optimized debug build with four local validators, on a shared machine with a load average of 90.

The count cannot show a resolution, which enters no log. The outcome of a hold therefore has [its own rule](outbox-holds.md).

Nothing of the repair could be deleted. Networks of versions 3 and 4 still pay, and a rollback or a gap still counts the record's payments against the head.

## Checks

The tests are in `tests/cli/outbox/proven_feed.rs`. Three of the four failed with stated counts instead of heads. We also ran 90 tests of the outbox once with version 5 instead of 3 or 4, and 87 passed.
The other three are in `gaps.rs`, and their proxies imitate only the unproven pages.
