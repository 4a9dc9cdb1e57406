# The outbox without a queue

## The problem

Release 0.4.0 stored each call in a queue, and resumed it after a crash. A repeated call after a rejection was a new attempt.
So a resumed payment had to know whether a rejection came before its call or after it. If before, it had to be sent. If after, sending it
paid a payment whose caller had been told that it was rejected.

The chain does not know when a call was made. The outbox compared wall clocks, uptimes, block times and batch IDs, and had an error for the cases
that remained open. Six known issues and several entries of this journal came from the queue. Each repair added a condition, and none removed the question.

## Options

| Option | Result |
|---|---|
| More evidence for the order, such as the clocks of more signers | Rejected. A restored queue is indistinguishable from one after a crash, so no evidence decides it. |
| A rejection uses up its reference | Rejected. A payment that lacked funds would need a new reference, and the payee's reconciliation needs the old one. |
| An attempt number in the transfer | Rejected. It needs a new protocol version, and the caller must store the number. |
| **A retry names the rejected batch** | Chosen. It is a compare-and-swap on the reference's result, and the existing guard makes it atomic. |

With named retries every call is idempotent. The queue then only saved the caller a repetition, which it needed after a lost disk anyway. So it was deleted.

One cost is new. A recorded rejection can be outdated, because another host may have retried it. A call therefore reads the feed to the
latest height before it reports one. A settled result needs no such read.

Paying under protocol versions 1 and 2 went too. It was a second mechanism, with derived batch IDs as locks. One part stays: after the upgrade,
the outbox waits until such a batch has expired. That batch has no guard, and could otherwise repeat a newer payment.

## Gaps

The old option accepted any gap, including one that appeared later. It therefore had to protect the outbox's own earlier batches, and it searched every
archive first. A faulty validator could stall that search, and a stopped one could fail it.

The option now has a height. Three rules replaced the first draft of it:

- The draft stored the acceptance in the record. A host that accepted a gap for one run could then pay any pruned run again. The record now stores only the gap, and every outbox needs the option.
- The draft took any height. `999999999` in a script would have accepted all later gaps. A height above the latest block is refused.
- The draft gave each validator one timeout for the whole search. An honest archive needs about a minute per day of full blocks, so it could never finish.
  The timeout now restarts at each new payment, and the record stores where the scan ended.

The gap used to end at the latest block. It now ends at the last pruned block, or at the participant's last attempt if that is lower. The height that one host
reports is then valid on another.

## The index by content

The duplicate check of a payment file asks for the latest payment with a payer, payee and amount.

| Option | Result |
|---|---|
| A scan of the time window | Rejected without a measurement of its own. All payments can be in the window, and each is a row with a checksum. |
| A second key in the record's merge tree | Rejected. Millions of payments can have equal content, and would share one bucket. |
| **A summary of 4 bytes per payment, newest first** | Chosen. It is one sequential write per 4,096 payments. |

## Measurements

`outbox_benchmark` of release 0.4.0 and of commit 25a799fa ran alternately on one record, in release builds, against four local validators.
The 32 cores had a load average of 40 to 67 throughout.

| Measurement | 0.4.0 | Without the queue |
|---|---|---|
| A million payments in bulk | 2.9, 3.7, 5.1 s | 3.1, 3.4, 4.0 s |
| Their CPU time | 11.1, 13.4, 14.0 s | 10.1, 11.2, 12.4 s |
| Their peak RSS | 236, 311, 375 MiB | 404, 402, 413 MiB |
| p50 of 50,000 individual payments per second, for 4 s | 111, 115, 124, 209 ms | 181, 134, 125, 162 ms |
| Their p99 | 203, 248, 338, 455 ms | 444, 276, 260, 798 ms |
| Registrations and 100 contents, among 10 million payments | | 301, 170, 170 ms |
| Building the index of 1, 3, 5 and 6.5 million payments | | 0.7, 2.4, 4.0, 6.4 s |

The memory was a regression: payments were acknowledged faster than the record was written. Bulk calls now wait for that write. With it, a
development build peaked at 181 to 207 MiB, and took 10 to 14 s at a load average of 61 to 66. No release build was timed again.

The latencies show only the load. Two runs of 10 s had p99 of 0.1 and 1.1 s before, and 2.1 and 0.3 s after. They need an idle machine.

## Restart records

The plan was to replace the record's anchors with restart records. That fails open twice: a server can hide a record, and restarts by earlier
releases have none until their operators sign one. So the anchors stay, and the records add what anchors cannot show:

- A survivor of the reversed chain can prove the old anchors. The records expose it.
- A lost header proves nothing. The record's height decides without it.

Dropping every entry from a new record's height would have been wrong in cost, too. Release 0.4.0 can continue a payment record on the restarted chain, and its
dropped entries may be pruned. So entries are dropped only if the anchors above that height are not proven.

Two guesses were deleted. A record of release 0.3.0 no longer keeps its position after a recount, but is read again. Imported payments with lost headers
no longer share the result of a later one across a restart.

## Tests

`crates/saltmarsh/tests/cli/outbox/`: `rejections.rs`, `gaps.rs`, `queries.rs` and `restarts.rs`.
Without the restart records, the tests of the survivor and of the lost headers fail.
