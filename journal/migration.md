# Migration of journals and queues

## Problem

Run IDs replace the journal beside each payment file, and the outbox loses its queue. Users of four releases can have paid, half-paid
and queued payments in those formats. None may be paid twice or dropped. Release 0.4.0 resumed all of them in the paying path, and several
of its known double payments came from that: it had to guess from file times and notes what an old run had done.

## Decision

A separate command reads the old formats once, and sends nothing. It exports what has no result as an ordinary payment file, under the
references that release 0.4.0 would send. The paying path keeps only checks that refuse.

Only the chosen column was built.

| Question | Chosen | Rejected |
|---|---|---|
| Unfinished rows | An export that the user pays as a run | Resuming them: the paying path would keep every old format, and a damaged or restored queue would be paid unseen |
| Marking a journal | Overwriting its first 8 bytes, which is atomic and which all four releases check | A new record: it needs the old writer, and the paying path would parse the whole journal |
| Marking a queue | A directory in its place | Invalid contents: releases 0.3.0 and 0.4.0 discard a corrupt queue, and continue with a new one |
| Order | Mark, export, mark again | Export first: after a kill, release 0.2.0 could send the exported rows without their references |
| Repeating | A finished journal is only imported, and no export is replaced | Exporting again: it would restore rows that the reviewer had deleted |
| A stored batch without a result | The outbox's blocking of such batches, which its old record needed anyway | A second resolver. With it went the rule that a key rotation releases a batch with a future time. |
| Rows that are neither paid nor exported | A file with every row's status | The old results: those of a killed run show a rejected row as `unknown` |

## Rules that the first design lacked

- **A generated reference is recognized without its journal,** if the chain has an attempt of the file's first one. Otherwise a host that had
  migrated nothing took it for an own reference, and paid an export that listed the invoice with one. A file whose first row had an own
  reference is recognized only after a migration.
- **A payment from an export is a legacy payment.** Otherwise a file of which the old release had paid nothing could return after the window.
- **Rows of one old file are not compared with each other.** Equal rows of a half-paid file would refuse their own export.
- **If the latest equal payment is a legacy payment, all equal ones count.** The latest can have an own reference while an earlier one has none.
- **Transfers without references need f + 1 complete scans.** Release 0.4.0 accepted one validator's claim that it had all blocks. With the others
  pruned, one faulty validator could hide a payment. Now the user accepts the gap once, also if that one validator is an honest archive.

## Wrong guesses

- **The payment file can replace lost results.** Its accounts and amounts are verified by the journal's digest, but nothing else is. The next
  month's file can have the same amounts and new `EndToEndId` values. The first version imported those for the old transfers, so they would have
  been reported as duplicates and never paid. It also took a column as the reference that release 0.3.0 had been told to ignore, and exported paid rows.
  A reference from the payment file now counts only if the digest covers it. Results of release 0.5.0 are not read either.
- **An ignored `EndToEndId` identifies a row.** If all rows have one value, every unsent row became a conflict, with exit code 0. A column that repeats a
  value now gives no references, and a newly found duplicate or conflict gives exit code 8.
- **An accepted gap still needs every validator's answer.** One faulty validator, or a lost archive, then kept a new host from paying. With an accepted
  gap, the others now get one timeout. The incomplete list is not stored, so the next process asks again.

## Checks

The tests migrate half-paid files that each of the four programs wrote. Twelve guards were disabled, in two groups, and each of them has a test that then failed.

The programs of all four releases refuse a journal with either mark. The outboxes of 0.3.0 and 0.4.0 refuse a marked queue, also on a second attempt.
The commands of releases 0.3.0 and 0.4.0 use no queue, so they can still pay a file without a journal.

## What remains

- On a host that has not migrated the journal, a file whose references release 0.1.0 or 0.2.0 ignored is refused only while its payments are the
  latest equal ones. Always comparing them would make every equal monthly file need `--allow-duplicate`, which disables the whole duplicate check.
- After a change to protocol version 3, the first payment waits up to 85 s for older batches to expire. The tests make that change with a validator
  whose clock is an hour behind.
