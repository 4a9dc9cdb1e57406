# Payment identity

## The problem

Releases 0.1.0 to 0.4.0 inferred whether a row was new, from file names, modification times, notes, dates and a journal beside the file
([history](payment-file-history.md)). The next payroll and a copy of the last one can have the same bytes, so every rule was wrong for some input.
Release 0.4.0 listed 13 known issues in which a file paid twice, paid a total, paid in part, or reported an unpaid row as settled. Its last fixes added new ones.

The user now declares the identity, and the chain stores it. `docs/payment-files.md` has the rules. A run keeps no local state: each status is a function of the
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
| "Derived" meant that a reference starts with its batch's tag. A row copied from results thus had an own reference. Monday's and Tuesday's rejected copies of one invoice were both paid. | A derived reference has a marker, and stays derived in any run. Two references of one run are two rows, and are not compared. |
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

## What remains

- Equal rows without references are interchangeable. If one of two is rejected, sorting the file can swap their statuses, and thus their notes in the results.
- The digest has both readings of an ambiguous date. A spreadsheet that turns `2027-01-08` into `08/01/2027` causes a refusal until the mapping sets `date_order`.
- The record has no transfers without a reference, because the chain does not prove that list complete. The duplicate check misses them.
- While a killed process has a retry in flight, another host reports the earlier rejection. Paying the row under its reference is still safe.
- A run that is refused after its registration stays registered. It has sent nothing, and `--allow-duplicate` continues it.
