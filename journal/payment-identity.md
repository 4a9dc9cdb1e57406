# Payment identity

## The problem

Releases 0.1.0 to 0.4.0 inferred whether a row was new, from file names, modification times, notes, dates and a journal beside the file
([history](payment-file-history.md)). The next payroll and a copy of the last one can have the same bytes, so every rule was wrong for some input.
Release 0.4.0 listed 13 known issues in which a file paid twice, paid a total, paid in part, or reported an unpaid row as settled. Its last fixes added new ones.

The user now declares the identity, and the chain stores it. `docs/participants/payment-files.md` has the rules. A run keeps no local state: each status is a function of the
file and of the attempts that the chain has for a reference.

## Derivations

Integers are big-endian. `derives_permanent_tags_and_references` fixes these values.

| Value | Definition |
|---|---|
| Sorted rows | By payer, payee, amount, own reference, execution date and line |
| `payments_digest` | SHA-256 over the sorted rows: payer (4 bytes), payee (4), amount (8), own reference or zeros (16), and the earliest and latest reading of the date (8 each) |
| `run_key` | SHA-256 of `SM5:RUNK`, the network ID, the participant (4) and the run ID |
| Derived reference `i` | A version 8 UUID from 9 bytes of `run_key`, `RUN5`, and `i` (3). Sorted rows count from 1. |
| `run_tag` | 6 bytes of `run_key`. Every batch of rows ends its ID with it. |
| `digest_tag` | 6 bytes of SHA-256 of `run_tag` and `payments_digest` |
| Registration | A zero transfer from the participant's lowest account to itself, with reference 0, in a batch whose ID ends with `digest_tag` |

A derived reference contains nothing about amounts, because a payee could otherwise test guesses of other salaries.
Three bytes suffice for the index: a file has at most 5,000,000 rows, which a compile-time assertion compares with 2^24.

## Repairs of the first design

The first design was checked by reasoning only. Reading it against the outbox, and exploring the model in `tests/cli/runs/model`, found these faults.

| Fault | Rule |
|---|---|
| Run A is rejected, then run B with the same reference. A reference's latest rejection hides A's, so repeating A attempted it again. | A run reads every attempt of a reference. It sends with the latest rejection of that same lookup as its precondition. |
| A send can return another command's rejection, which is no status of this run. | The row stays open, and the checks repeat, for at most 5 rounds. |
| "Derived" meant that a reference starts with its batch's tag. A row copied from results thus had an own reference. Monday's and Tuesday's rejected copies of one invoice were both paid. | A derived reference has a marker, and stays derived in any run. Two rows of one run are not compared. |
| The first repair of that looked for the reference's registration. The model broke it with a pruned registration. | The marker needs no lookup. It costs 32 bits of the prefix, which keeps 66. |
| A row copied from `unsent` results into the same run could have another row's derived reference. One transfer would settle both. | An own reference with the run's prefix is refused. |
| A rejected registration would be the result forever. | It moves no funds, so each invocation retries it. |
| The outbox compares content, and all registrations have the same. | The run compares the batch's `digest_tag`. Any zero transfer to its payer qualifies, so the account does not matter. Other content under reference 0 refuses the run ID. |
| A registration equals a row that pays nothing to its payer, and an old file's first row can look like a registration. | The duplicate check omits registrations, and a registration needs the marker. |
| Two run IDs can share a tag: about 2 in 100,000 after 100,000 runs. A `duplicate` would read `settled`. | A new run is refused if a registration has its tag. |
| The stored acceptance of pruned history would let a host pay any pruned run again. | Each invocation needs the option. |
| A record can have a rejection whose successful retry is pruned. | A run that was registered before the gap's end is refused, unless every row has a settlement. |
| The registration was only in memory while rows were sent. After a kill and pruning, the same host took the run for new, and paid it again with the option. A test on real processes found that. | The record is synced before the first row is signed. |
| Only the registration can be pruned, and later rows visible. | An unregistered run with an attempt of its tag is refused. |
| A truthful acceptance still hides a copy from the duplicate check. | A gap that ends inside the window, or at an unknown time, needs `--allow-duplicate`. |
| An invocation that outlives a restart with data loss could send rows after its registration was reversed. | The outbox fails every call once its client has seen a reversed block. |

## Faults that a later test found

These were found by reading the implementation as a user would follow its messages. The model had missed the first, because its invariant had the same exemption.

| Fault | Rule |
|---|---|
| `unsent` results showed a row with derived reference 2, and its copy was paid. Without its `conflict` row, the original gave it reference 1. Both had one prefix, so the duplicate check did not compare them, and the row was paid twice at once. | Two references with one prefix are two rows only if one run lists both: the payment is a `duplicate` row of this file, or the deriving run has paid one and attempted the other. |
| A weekly cumulative export with `--skip-duplicates` paid its rows without references every week. | In a new run with that option or a `duplicate` row, those rows are compared at any age. A registered run keeps its window, or a retry would match last month's payroll. |
| A paid file with some own references, under a new run ID, had its results replaced. They showed the other paid rows as `unsent`, and the error advised `--skip-duplicates`. | The duplicate check precedes the refusal of used references. |
| The refusal of a registered run advised removing rows, which is refused too. Its `unknown` rows could not be copied with their references. | `--from-results` accepts `unknown` if the header has `run_tag`, and the error says so. |
| A command that failed with `ChainReplaced` still reported its reversed rows as `settled`. | That error makes every row `unknown`. |

Omitting derived references from `unsent` results was first rejected, because the reference protects a copy beyond the window. That holds only if the original is not edited,
and a refused file is the one that users edit. So an `unsent` row now shows no derived reference, and `--from-results` refuses that status.
It also refuses an empty reference, which it had paid under a new one. The comparison of equal prefixes stays, because a restart with data loss can reverse a registration.

A script then ran four hosts against four crashing validators, with kills, signals, wrong clocks, suspensions, and deleted, restored or corrupted records.
Its three configurations added the Python SDK with forks, a proxy that lost responses before one lying validator, or real pruning.
In 3,360 invocations, every status agreed with the feed, and no row was paid twice. That program had none of the rules above: the script edited no file.

## Time and memory

Release builds ran alternately with release 0.4.0, against four local validators at a block interval of 50 ms. Rows had random accounts and amounts, and a note.
The machine has 32 cores and was shared, so CPU time is the better comparison. Each range is over three runs, unless the row says otherwise.

| A million rows | Load average | Release 0.4.0 | Runs |
|---|---|---|---|
| No references, first version | 28 to 51 | 11.5 to 12.6 s, 16.3 to 17.3 s of CPU, 375 to 425 MiB | 9.2 to 10.4 s, 13.6 to 14.2 s, 481 to 561 MiB |
| UUIDs, first version | 32 to 41 | 14.1 to 21.9 s, 18.8 to 24.3 s, 464 to 504 MiB | 10.2 to 11.4 s, 13.2 to 14.1 s, 470 to 559 MiB |
| Repeating either paid file, first version, six runs | 28 to 49 | 13.5 to 17.0 s, 12.6 to 16.3 s, 271 to 283 MiB | 10.2 to 12.9 s, 9.8 to 11.1 s, 194 to 235 MiB |
| No references, second version | 60 to 68 | 21.0 to 25.6 s, 17.1 to 19.6 s, 361 to 378 MiB | 18.8 to 20.7 s, 17.0 to 18.7 s, 396 to 421 MiB |
| UUIDs, second version, one run | 56 to 59 | 37.1 s, 27.9 s, 466 MiB | 21.9 s, 19.7 s, 396 MiB |

The first version's memory grew while it sent, because the chain settled rows faster than the record stored them. The second made a bulk call wait while more than 131,072
references were unsaved, and added the check for payments of earlier releases. It still needed more memory than release 0.4.0, for two reasons.

- The duplicate check stored each query twice, once for each fingerprint. It now stores it once. That alone took `--check` to 268 MiB, and paying to 373 to 400 MiB without references.
- Memory grew during sending without a leak: heaptrack found 55 KB unfreed. Unsaved payments are allocated on many blocking threads, and each of glibc's arenas keeps what is freed in it.
  In one run each of a development build, sending reached 404 MiB by default, and 263 MiB with `MALLOC_ARENA_MAX=1`. That setting took 20.0 s of CPU instead of 16.4 s.
  The record is now written after 16,384 payments instead of 65,536, and a bulk call waits at 32,768. The arenas still grow, but less. The effect on a record of ten million payments was not measured.

These runs have both changes, at a load average of 25 to 67:

| A million rows | Release 0.4.0 | Runs |
|---|---|---|
| No references | 10.9 to 14.3 s, 15.9 to 18.2 s of CPU, 373 to 391 MiB | 10.7 to 18.5 s, 13.8 to 17.0 s, 330 to 358 MiB |
| No references, `--check` | 4.6 to 6.1 s, 4.6 to 5.3 s, 314 MiB | 2.8 to 3.1 s, 2.8 to 2.9 s, 268 MiB |
| UUIDs | 18.4 to 23.3 s, 23.7 to 25.8 s, 476 to 518 MiB | 14.1 to 19.1 s, 16.8 to 18.2 s, 300 to 329 MiB |
| UUIDs, `--check` | 11.0 to 14.0 s, 11.0 to 12.9 s, 247 to 248 MiB | 4.2 to 5.0 s, 4.1 to 4.5 s, 268 to 269 MiB |

`--check` with UUIDs then needed 21 MiB more than release 0.4.0. The run of 18.5 s had a load average of 42, against 32 for the preceding one of release 0.4.0.

After the program had changed to jemalloc, that check needed 365 to 373 MiB. Sampling the resident memory showed two peaks: the duplicate check, and the growth of the parser's table of references.

| Change | `--check` with UUIDs |
|---|---|
| The duplicate check borrows each row's transfer, instead of copying it with all options. | 298 to 302 MiB |
| It also borrows the reference, and no row states are stored until a row has an attempt. By their sizes, those save 8 and 53 MiB. | Not measured alone. The parser's peak was 265 MiB. |
| The table of references is sized by the number of lines, and has 32-bit line numbers. | 233 to 234 MiB |

With all of them, at a load average of 150 to 190:

| A million rows | Release 0.4.0 | Runs |
|---|---|---|
| No references | 13.8 to 16.2 s, 15.0 to 17.7 s of CPU, 378 to 404 MiB | 14.3 to 16.3 s, 14.4 to 15.4 s, 364 to 383 MiB |
| No references, `--check` | 6.9 to 10.5 s, 5.0 to 6.2 s, 320 MiB | 2.9 to 4.1 s, 2.0 to 2.8 s, 229 to 232 MiB |
| UUIDs | 24.0 to 36.6 s, 24.5 to 26.4 s, 464 to 472 MiB | 15.0 to 17.2 s, 15.9 to 17.3 s, 352 to 363 MiB |
| UUIDs, `--check` | 13.7 to 26.7 s, 12.5 to 14.5 s, 251 to 252 MiB | 4.6 to 6.1 s, 3.5 to 4.0 s, 233 to 234 MiB |

With ten million payments in the record, all inside the duplicate window, the first version paid 100 rows in 0.36 to 0.51 s over eight runs, at a load average of 41 to 48.
Release 0.4.0 took 8.0 to 10.5 s without references, and 0.11 to 0.22 s with UUIDs, for which it searched no payments.

## Payments that return without their references

Several double payments had been listed as limits. Each was examined for two histories that give a program the same input, but need different results.

| Case | Result |
|---|---|
| A dated copy after the window | Refused. An equal registration counts at any age, and a row is compared with the year from its date. A gap after that date needs `--allow-duplicate`. |
| An undated copy after the window | A limit. January's payroll, sent again in February, has the bytes and the chain of February's equal payroll. |
| A run with changed references | Refused in the window. The registration's `original_reference` is a hash of the run tag and the sorted accounts and amounts, followed by the run's latest date. Comparing settled rows instead would miss a run with rejected rows or rows in flight. It costs `--allow-duplicate` for two equal invoices that are each a whole file. Runs of release 0.5.0, and of protocol versions below 5, have no such hash. |
| One changed reference among other rows | A limit. It equals a second invoice of that amount. |
| An equal payroll with an unfinished run's ID | Refused after the window, unless `--resume-old-run` is given, or references or dates show that it is the same file. |
| A single transfer without a reference | Refused. The record lacks those, so the run reads the feed, from the latest blocks back. At 25,000 transfers per second the window has 10^10 entries, so it stops after 32 pages, and warns. A complete check needs them in the record. |
| Sorted equal rows swap their statuses | A limit. Sorting two rows gives the same bytes as correcting their swapped notes, and the chain has no notes. The accounts get the right amounts either way. |
| `rejected` while another host retries | A limit. A batch in flight leaves the chain equal to one without it. The row's reference still prevents a second payment. |
| A file is edited after its registration was reversed | Beyond the window, the chain equals one on which the file was never sent, and it is an undated copy. |
| A cancelled or altered row of an old queue | A limit. The queue of an application that cancelled the payment equals that of one that did not, and release 0.3.0 stored no checksum. Pruned blocks and old programs are likewise invisible. |
| Different files run simultaneously | **Open.** It is an expected failure, and no limit. |

For that last case, these designs were examined, and none was built:

- **A shared lock reference in a linked group.** The guard would serialize the runs, but one row without funds would reject its whole group.
- **Publishing each row's fingerprint before paying.** It needs about one zero transfer for 12 rows, all in a customer's statement.
- **Waiting until every earlier run has finished or its batches have expired.** The chain shows neither the end of a run nor its resumption, so each invocation would need a lease.
  A killed command would delay all other runs by the lifetime of a batch.
- **A guard that also fails after a payment with equal accounts and amount.** The run would repeat its duplicate check, as it does for contended references. This is the smallest complete fix, and needs a ledger rule.

## What remains

- Equal rows without references are interchangeable. If one of two is rejected, sorting the file can swap their statuses, and thus their notes in the results.
- The digest has both readings of an ambiguous date. A spreadsheet that turns `2027-01-08` into `08/01/2027` causes a refusal until the mapping sets `date_order`.
- While a killed process has a retry in flight, another host reports the earlier rejection. Paying the row under its reference is still safe.
- After a restart has reversed a registration, its file can be edited. Only the duplicate window then protects a row that was copied from its earlier results.
- If two equal rows of one run are copied to two new runs, the second is refused until `--allow-duplicate` is given. The comparison of equal prefixes causes that.
- A key rotation during a run makes the command wait for its timeout of 120 s, because a batch that a validator has accepted ends only as final or expired.
  Of 200,000 rows, 71,000 were then `unknown`, and repeating the command with the new key paid exactly those.
- A run that is refused after its registration stays registered. It has sent nothing, and `--allow-duplicate` continues it.
