# A small edit made a copy new, or a new payroll old

**Found by** an independent review of the fix for [refused repetitions](documented-reruns-refused.md), by a model. That fix introduced the first, third and last case.

| Symptom | Cause | Fix |
|---|---|---|
| A copy in another directory, with another column and one corrected note, was paid again. | One differing note made it another program's export. | That also needs another separator or amount unit and no recurring note, or both and other notes in half of the rows (`other_exports.rs`). |
| An invoice was paid again with another ignored status, or another running number in a file of one row or a retry. | Only conditions and the current file's numbering were disregarded. | So are columns named as a status, and the earlier file's numbering if a value such as `Invoice 17` recurs. |
| An equal payroll that was exported in advance was `settled` and unpaid. | The hour around the payment had no lower bound. | It has one. |
| So was one with another empty last line. | Other bytes meant a saved file. | The digest omits trailing whitespace. |
| So was week 3 with three rows, after week 2 with two. | Each number that equalled the row count left a footer's label. | Only one beside a word such as `Records` does, and none after a word such as `week`. |

**Cost.** An extension is refused if its footer states the row count with an unknown word. The manifest also stores the separator and a digest of the titles.

**Tests.** `tests/cli/edited_files.rs`, `pays_another_programs_export_of_equal_amounts_but_no_copy_with_other_columns`.
