# Paying a file exactly once

The ledger deduplicates a batch ID only, and an ID is valid for 60 s. A file must be safe to run again
days later. The options below were compared by analysis; only the chosen ones were built.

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
