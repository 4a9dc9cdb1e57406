# Holds

## Problem

An instant-payment scheme lets the payee's bank refuse a payment. The funds must stay reserved until its answer or a deadline.
[ledger.md](../docs/reference/ledger.md#holds) has the rules. Three costs matter:

- Every debit must respect the payer's holds, and plain transfers may lose at most 5%.
- Unfinalized blocks fork, so they must share the table.
- One block can expire 262,144 holds. It must still validate well within the view timeout of 600 ms.

## Roofline

A hold needs one insertion in deadline order and one update of its payer's sum. That is about four cache misses, or 0.3 µs, beside the
0.7 µs of a plain transfer. An expiry needs one update and frees one allocation: about 0.15 µs. These figures are calculated.

## The table

A resolution repeats its hold's deadline and cursor. One map with that key therefore serves both the lookup and the expiry.

`cargo bench -p saltmarsh-ledger --bench ledger holds` opens 160,000 holds of 200 participants on 2,000,000 accounts. All have one deadline,
and are accepted in order. The figures are µs per receipt or expired hold, for validation and finalization. Each cell is the range of
three alternating runs on a shared machine with a load average of about 90.

| Table | Hold | Acceptance | Expiry | Plain transfer beside open holds |
|---|---|---|---|---|
| A persistent tree, and hash tries of the sums (d744b120), rejected | 4.6 to 5.2 | 8.9 to 9.3 | 3.6 to 3.9 | 1.67 to 1.82 |
| Shared pages of up to 128 holds, and one hash table per owner, chosen | 1.3 to 1.4 | 1.9 to 2.2 | 0.19 to 0.23 | 0.81 to 0.82 |

The wrong guess was that the library's persistent maps would do for 5,000 payments a second. They would, but their worst case would not:
the expiry of 160,000 holds took 572 to 623 ms, and takes 30 to 37 ms now. The pages and the hash tables were not measured separately.

The chosen table has these costs elsewhere. A block that changes one of an owner's holds copies that owner's sums: up to 4.4 MB, if
131,072 accounts have a hold. Random deadlines make a block copy more pages than this benchmark does. Neither case was measured.

## Plain transfers

Each owner has an upper bound of its accounts' held amounts. A debit that leaves at least this amount needs no lookup.
The bound falls only when the owner's last hold closes.

| Comparison | ns per transfer |
|---|---|
| `reference` scenario, before and after holds: the median and range of 12 simultaneous runs | 729 (710 to 765), 742 (715 to 790): +1.8% |
| The same, before `Transfer::decode` was forced inline: 16 runs | 716, 738: +3.1%, mostly decoding |
| 160,000 open holds, and the same chain after their expiry: 3 runs | 795 to 853, 833 to 870 |
| One large hold per owner, so that most debits need the lookup: the same runs | 915 to 948: **about +10%** |

The last row misses the 5%. It needs an owner with an account whose held amount exceeds the balances of its other payers.
A held amount beside each balance would avoid the lookup, but take 8 more bytes per account. That was not built.

## Rules that the first specification lacked

| Rule | Reason |
|---|---|
| A reason is four capital letters or digits | Any four bytes have no safe text form. ISO 20022 and numeric codes fit. |
| The feed shows `held` and `hold_rejected` only with `include_holds` or `include_rejected` | A program for release 0.4.0 credits every entry of the default feed |
| A report's `rejected_count` includes holds | A script that requires 0 must not accept a hold |
| The transfer of a resolution must be a well-formed hold, but its deadline has no limit | The resolution's batch ID can be older than the hold's |
| An acceptance gets `payer_blocked` if the payer's owner is suspended | A suspension must stop the holds that a stolen key has opened |
| An account that a block opens for a suspended owner is blocked in that block | The blocked ranges were listed only at the start of a block, so a payment to it settled |
| A resolution counts as a transfer in headers, indexes and the mempool | `Batch::transfers` returns its transfer, so no reader of balances can miss an acceptance |
| Stored entry values have a third table, with the owners of holds | Those entries name no account, so the account rows lack their owners |

## Checks

| Check | Scope | Result |
|---|---|---|
| `saltmarsh-sim --protocol-version 5 --holds` | Seeds 100000 to 100599 with the first table, and 200000 to 200599 with the chosen one | No violation. 42 seeds checked only safety. |
| `tools/check_guarantees.sh` | 7 processes under kills and lost disks, one run with the first table | The witness's replay agrees: 2,784 `held`, 1,516 `hold_not_open`, 353 `hold_rejected` |
| `saltmarsh-bench` with `traffic.hold_ratio = 0.3` | 4 processes, 10,000 transfers/s for 8 s, one run | The history check passed |
| A validator installs a snapshot with 131,073 holds, and its vote is then needed | 4 processes, one run, because it takes 150 s | It agreed on `overflow`, and on the expiry |
| 14 faults in the rules, one at a time | The tests of the ledger and the types | Each made a test fail. So did the three that were tried in the simulator. |

The tests of the API and the command line were not run with faults. The simulator's traffic never fills the table.
