# What a payment file knows about earlier ones

Two earlier repairs added a check per failing input, and new inputs of the same kinds failed each time. The checks
read results files, which users move, and treated whatever they could not read as unpaid. A receipt counted as a
file's own if its height was above that of the file's start.

## The mechanism

- A journal keeps every version of its file: the rows (a *manifest*), their rejections, and the ID of each batch,
  synced before the batch is sent. The state directory has a copy.
- `attribute_receipts` decides, before and after sending, whether a transfer is a row's. It finds the stored row for
  which the batch was sent, and compares that with the current one.
- `check_for_duplicates` compares the unpaid rows of a new file with the stored rows of equal accounts and amount.
  An unreadable journal, or an old one without results, refuses the rows that it can concern.

| Option, compared by analysis only | Why not |
|---|---|
| Keep all results files under numbered names | Users move and edit them. |
| Only the state directory | It is documented as a cache, and other users of a directory do not see it. |
| An SQLite index of rows | A damaged index reads as "absent", unless it verifies itself as the record does. |
| Attribute by height, unless another file claims the transfer | The other file can be on another host. |
| Refuse every file whose accounts and amounts recur | Each payroll would need `--allow-duplicate`, which disables all these checks. |

## What stays a heuristic

Whether two rows are one payment is not in their bytes. `spelling.rs` separates `2026-12` and `Dez 26` from
`2026-12` and `2027-01`; a match only refuses. Undated rows without references count as new if a note
differs and the files have other payments.

## Failed attempts

- Refusing a file without references only if most rows recur. The seeded test in `tests/cli/file_sequences.rs` paid a
  row twice from two diverged copies, with seeds 4 and 18. One row with a date or a digit now suffices.
- Reading rejections from the record, which has only a reference's last one.
- Confirming an undated text reference from any directory's journal, which settled next month's unpaid payroll.

## Cost

Three alternating runs of a million rows against one validator, at a load average of 60 to 80, before the last
corrections. The new program was a development build (`opt-level` 2, with assertions), so the differences are upper bounds.

| File | Release 0.3.0 | With manifests |
|---|---|---|
| No references | 5.7 to 11.2 s | 10.7 to 19.5 s |
| Text references | 9.5 to 14.3 s | 19.1 to 29.4 s |
| A paid copy | 14.4 to 21.1 s | 18.8 to 27.1 s |
| One row, after those three files | 0.3 to 0.4 s | 1.1 to 2.0 s |
| `--check` of new references for the same accounts and amounts | 3.7 to 5.3 s | 26.7 to 45.3 s |

Memory stayed below 490 MiB. Each copy of a manifest took 67 MB. A new file reads all stored rows, and nothing removes them.
