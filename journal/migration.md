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
| Repeating | A finished journal is only imported, and no export is replaced | Exporting again: it would restore rows that the user had deleted |
| A stored batch without a result | The outbox's blocking of such batches, which its old record needed anyway | A second resolver. With it went the rule that a key rotation releases a batch with a future time. |
| Rows that are neither paid nor exported | A file with every row's status | The old results: those of a killed run show a rejected row as `unknown` |

## Rules that the first design lacked

- **A generated reference is recognized without its journal.** Otherwise a host that had migrated nothing took it for an own reference, and paid
  an export that listed the invoice with one. The next section compares the possible rules.
- **A payment from an export is a legacy payment.** Otherwise a file of which the old release had paid nothing could return after the window.
- **A row with a generated reference is compared with every equal payment.** Two hosts can each have begun one file, and export its last rows
  under different references. Both looked like own references to the duplicate check, and the rows were paid twice.
- **An own reference is always compared with the transfers without one whose rows were not imported.** Otherwise one later equal payment let a file
  of release 0.2.0 be paid again on a host without its journal. The cost is an `--allow-duplicate` for each equal undated row, until that host migrates the journal.
- **Rows of one old file are not compared with each other.** Equal rows of a half-paid file would refuse their own export.
- **If the latest equal payment is a legacy payment, all equal ones count.** The latest can have an own reference while an earlier one has none.
- **Transfers without references need f + 1 complete scans.** Release 0.4.0 accepted one validator's claim that it had all blocks. With the others
  pruned, one faulty validator could hide a payment. Now the user accepts the gap once, also if that one validator is an honest archive.

## Recognizing a generated reference

A generated reference has 13 hashed bytes and a row index of 3 bytes. A reference from text has 16 hashed bytes. The rates are calculated.

| A reference counts as generated if | Text references that count too | Missed |
|---|---|---|
| The chain has its file's first reference (the first version) | None | Every file whose first row had an own reference or was not sent |
| Its last 3 bytes can be an index, which is below 5,000,000 | 30% | None |
| **The first or an adjacent reference is known, or its index is below 4,096** | 1 in 4,096 | An isolated row beyond the first 4,096 |

The second rule would refuse most undated files with text references that repeat an amount. Users would then pass `--allow-duplicate`, which disables the whole check.
The low index counts only while the latest equal payment is a legacy payment, so its false refusals do not recur.

## Wrong guesses

- **A reference settles once.** Release 0.1.0 paid it for every file that had it. A row that it had paid second was reported as a `duplicate` or a `conflict`,
  with the advice to pay it under a new reference. The row's own settlement now counts first.
- **Journals are independent.** An unsent row was exported before a later journal imported its ignored reference. All journals are now imported first.
- **A queue has one height.** With the lowest one, a retry that was queued after its rejection was reported as `rejected`, and not exported.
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

The four programs then paid files on one network, through two upgrades, and were killed in each. The files had mixed references, mappings, parts and
lost results, or passed through several releases. Each payee's balance equalled its `settled` rows after the migration, and all its rows after the export was paid.

These times are single runs of the optimized development build, on 32 cores with a load average of 65. The record of release 0.4.0 had ten million payments.

| Command | Wall time | CPU time | Memory |
|---|---|---|---|
| `--check` of one row, which first indexes the record | 25.9 s | 11.4 s | 35 MB |
| The same afterwards, for a new row and two paid ones | 0.7 to 1.4 s | 0.4 s | 28 MB |
| The same with `--allow-duplicate`, which omits the search | 0.1 s | 0.01 s | 25 MB |
| `migrate` of a journal with a million rows | 14.2 s | 8.1 s | 545 MB |
| Paying its export of 999,000 rows | 51.6 s | 32.2 s | 456 MB |

## What remains

- A damaged row of a queue of release 0.3.0 is a valid payment with other values, and that release stored no second copy. A payment in a restored
  queue has the same bytes whether or not it was cancelled later. Only the application knows either, so the export is never paid automatically.
- A pruned block can have any legacy payment. Refusing every undated row after a gap would only make `--accept-pruned-history` imply `--allow-duplicate`.
- After a change to protocol version 3, the first payment waits up to 85 s for older batches to expire. The tests make that change with a validator
  whose clock is an hour behind.
