# The check of encodings misjudges some references

**Found by** an independent test of the latest fixes of payment files, by a model.

**Symptom.** `Kǒu-17` in UTF-8 under a windows-1252 mapping was paid again, as by release 0.5.0. Valid references such as `NESTLÉ®-2027` are refused, which that release accepts.

**Cause.** `check_identifier` guesses from pairs of characters. Its exemption for punctuation precedes the checks of the row and the file, and has only five characters.

**Open.** No fix was tried, and no test shows it.
