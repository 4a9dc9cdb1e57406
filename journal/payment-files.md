# Paying a file exactly once

The ledger deduplicates a batch ID only, and an ID is valid for 60 s. A file must be safe to run again
days later. The options below were compared by analysis; only the chosen ones were built.

## Releases 0.1.0 and 0.2.0

**Batch IDs.** IDs derived from the file's hash need no journal, but an ID contains its signing time,
and two identical payrolls would collide. IDs are therefore random and journaled before use. Final
results are journaled too, so a finished file does not depend on history that validators may prune.

**Journal format.** With a checksum per record, a damaged or truncated last record looks like an
interrupted append. Dropping it would pay its batch twice. A header that commits to the length and
checksum of all records separates the two cases, for a second `fdatasync` per commit. Commits cover all
batches that are ready. A million rows take 2.6 to 5.6 s, against 1.1 to 2.6 s for `send_transfers`
without parsing, journal or results. Power loss is tested by constructing the possible file contents,
not by cutting power.

**File identity.** A hash of the bytes would refuse a file that a spreadsheet merely saved again, so the
digest covers the parsed transfers. Matching the rows of an edited file was rejected: equal rows are
legitimate, so a corrected row cannot be told from a new one.

**Results before sending.** The results file is written before the first batch, so that a lost journal is
detectable after a crash. It then says `unknown`, never `unsent`: a user who pays the `unsent` rows of a
stale file by hand would pay twice.

**Units.** `--amount 1250` and the API mean 12.50, while a spreadsheet user means 1,250.00. A column named
`amount` therefore accepts no bare integer. Inferring the unit or the decimal separator from other rows
was rejected, because one mistyped row would scale all the others by 100 or 1,000.

112 generated variants of two sample files (separators, encodings, title rows, number formats) produced
no wrong result and no crash; 80 gave the expected result and 32 were refused. One refusal exposed a
wrong assumption: data frame libraries write integers as `1250.0`, which the first version would have
read as 1,250.00 in an `amount` column. It now counts as an integer. Scientific notation stays an error,
with its own message, because spreadsheets round the digits when they use it.

**Ambiguous rows.** Counting fields missed `0,701,1,250.00` under a header with a fourth column, and paid
1.00. Refusing every number after an amount would refuse ordinary invoice numbers. A row is now refused
only if joining the fields gives a second valid payment. A missing final line break proves nothing,
because some spreadsheets omit it, so only a last value that more digits would change is refused. That
refuses a complete file that ends in `1000`; accepting it when other rows are integers too was rejected,
because a cut file looks the same.

134 variants of two sample files, one with date, currency and reference columns, again gave no wrong
payment; 43 were refused, nearly all for a corrupted value.

**The payment record.** A journal beside the file cannot see a sorted copy elsewhere. The record is SQLite,
because separate processes must write it concurrently. Reserving a batch's references is one transaction,
before the journal names the batch. A kill between the two costs the next run one batch lifetime at most.
Submitting another file's unresolved batch would be faster than waiting for it, but could pay a row that
the user has since deleted, so that happens only if its content is identical. A rejected transfer releases
its reference: it paid nothing, and copying rejected rows to a new file is the documented retry.

**Future IDs.** Validators refuse a batch whose ID is a day ahead, which suggests signing its rows again.
But one faulty validator could keep the bytes and submit them a day later, and the rows would be paid
twice. They are signed again only after that time, or after a key rotation has revoked the signature.

**Column names.** Any name with a word such as `Ref` or `UUID` once made its UUIDs the references. Under
`Employee UUID`, next month's equal salaries were then reported as `already_paid`, with exit code 0. A name
now qualifies only if all its words denote a payment; other UUIDs are refused. Words such as `Invoice` also
hid `Invoice paid` and `Hold until`, so a word that can stop a payment now outranks one that describes it.
These came from 100 new files, of which 56 were meant to be refused: 39 of those were accepted before, and 4
still are (`Start date`, `Invoice due date`, `D/C`, and a French status). Word lists stay incomplete;
refusing every unknown column would be complete, but would refuse most real exports.

**Cost of references.** Each reservation wrote about a thousand random pages, and the checkpoint wrote them
again. Grouping the 16 batches in flight would still touch most of the 9,000 pages per transaction, so it
was not built. A run now first inserts all its references in sorted order, under placeholder batches that
hold nothing, and a reservation renames one placeholder. The lookup also lost its `ORDER BY`; only that
affects the paid copy. Three alternating runs of a million rows, at a load average of 40 to 70:

| | Before | After |
|---|---|---|
| New file: wall time | 39.6, 49.0, 55.6 s | 9.5, 18.0, 25.0 s |
| New file: CPU time; bytes written | 22 to 25 s; 7,729 MiB | 9 to 12 s; 352 MiB |
| Paid copy: CPU time | 13 to 15 s | 9 to 13 s |

The remaining profile is flat: SQLite's searches take about a quarter. A slow `--check` was first
blamed on SQLite compiling its query per bound value, but enabling its plan stability changed nothing
(4.5 to 4.6 s against 4.7 to 4.9 s for 20,000 rows, debug build). The search for a split amount was
building errors with backtraces; skipping it for non-numbers gave 0.7 s against 5.1 to 5.4 s.

## Mappings instead of word lists

The word lists failed in both directions. New files with `Approval Status` = `Rejected`, `Do Not Pay` = `X`,
`Credit Note` or the title `All amounts in US dollars` were paid, while 8 of 15 ordinary exports were refused,
against 3 before the lists. The guess above, that refusing every unknown column is unusable, was wrong once
the refusal drafts the answer. A draft never suggests `ignore`, because users would save it unread.
Finding mappings automatically beside the input was rejected: a stray file would change what is paid.
Treating digits in titles as wildcards was rejected too, because `Amounts x 1` would match `Amounts x 1000`.

148 generated variants of two exports, one with a mapping, gave no wrong amount and no crash. They found
that decomposed Unicode changed a text reference, which is now normalized, and that a payment with a damaged
amount was drafted as a footer. Titles and added columns are refused by design.

**Text references** recur more often than UUIDs: `Reference` = `Rent` would be paid in the first month only.
Text therefore needs a mapping, except under `EndToEndId`, and a repeated one is compared with the earlier
results file. A hash of each row's details in the record would cover other directories, but double its size.

**Changed details.** The digest of the transfers took next month's equal payroll for a resaved file. The journal
now also has a digest of the other values. A reformatted date then needs an option; parsing dates in ignored
columns would need the guesses that mappings removed.

**`1.25` cut from `1.250,00`** has all its decimals. A last separator now counts as decimal only if the
delimiter or an earlier row confirms it, and nothing contradicts it.

## On the outbox

Keeping the signed-batch journal for rows without references would have kept a second sender. They get
generated references instead, and the journal shrinks to one record. Deriving them from the file's digest
would need no journal, but an equal payroll in a new directory would be reported as paid. They are a random
prefix plus the row index, so they are adjacent in the record's index.

An old run's ignored reference column survives only in its results file, and which column that is may be
decided by a mapping written after the import. Every column of unique values is therefore imported, keyed
together with the payer, payee and amount so that it cannot conflict with an unrelated reference.

The cost falls on rows without references, which now pass through the record. Three alternating runs of a
million rows, at a load average of 60 to 80:

| | Release 0.2.0 | On the outbox |
|---|---|---|
| No references | 4.8 to 5.6 s, 123 MiB | 11.9 to 13.5 s, 349 to 406 MiB |
| Random UUIDs | 17.7 to 20.4 s, 176 MiB | 18.8 to 20.8 s, 391 to 487 MiB |
| A paid copy | 11.7 to 16.0 s, 269 MiB | 10.8 to 12.1 s, 177 MiB |

The profile is flat: 58% of the CPU time is on the record's threads, and no function has 6%. We accepted
this, because 80,000 rows/s is eight times the capacity of a network of 151 validators.

## References that recur or change

A review with about 50 new files found both directions. Next month's payroll in another directory, with the
same `EndToEndId`s, was `settled` with exit code 0 and unpaid; so was a recurring UUID with a new date. And a
file was paid twice after a spreadsheet rounded its references, or after `references_per_payee` was added.

Refusing every paid text reference would stop extended copies. Treating a receipt after the execution date as
confirmation fails for late payrolls. A text reference is now confirmed only by an equal row in a results
file, and otherwise has its own status and exit code. Normalizing what spreadsheets write (`2027-01` as
`Jan-27`) would be another word list, so a changed file is compared with its previous results instead. A copy
under another name whose references changed is still a new file.

**Imports stay local.** Zero transfers could publish the imported references to other hosts, but would add a
statement entry per old row. One marker on the chain would block every new host until it has the old journals.
Neither was built. Links to the imported directories cover the silent case, a record that the outbox discards.

## Time and memory, on an oversubscribed machine

Three runs of a release build against a default devnet, on a 32-core machine with a load average of 60
to 80. Each file has four columns. A larger network settles more slowly.

| File | Seconds | Memory |
|---|---|---|
| 10 rows | 0.1 to 0.6 | 16 MiB |
| 1,000,000 rows without references, `--check` | 0.6 | 108 MiB |
| 1,000,000 rows without references | 11.9 to 13.5 | 406 MiB |
| 1,000,000 rows with UUIDs or text references | 18.1 to 21.5 | 487 MiB |
| A copy of such a file, all paid already | 10.8 to 14.3 | 381 MiB |

Comparing a paid copy with the original's results raises its memory to about 470 MiB.
The payment record grows by about 105 MiB per million rows.
