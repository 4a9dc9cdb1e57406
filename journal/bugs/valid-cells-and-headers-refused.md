# Valid payment files were refused with a wrong cause

**Found** by an independent test of payment files, by a model. One had a quoted cell with a line break left of the
accounts. The other was two concatenated files, each with a byte order mark.

**Cause.** The check for a stray quote took the rest of the record's own row for a swallowed row. The second mark
made the repeated header differ from the first.

**Fix.** A record may have one line that resembles a payment, outside its cells. Marks at the start of a line are removed.

**Tests.** `accepts_line_breaks_in_cells_and_concatenated_files`.
