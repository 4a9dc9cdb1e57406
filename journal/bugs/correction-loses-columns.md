# A corrected row lost its payee check and its options

**Found.** An independent test of payment files, by a model. A mistyped correction paid another institution, and a corrected return had no `original_reference`.

**Cause.** `--from-results` assigns roles by name, but results kept the export's names, and had no columns for options. Conversely, an ignored column with a standard name became a check.

**Fix.** Results give a column a reserved name exactly if it has that role, and end with the options that any row has. The registration takes the lowest digest, so the order of the rows does not matter.
Results that release 0.5.0 wrote lack these columns until their command is repeated.

**Tests.** `every_column_survives_repeated_corrections`, `corrected_return_keeps_its_original_reference_and_its_message`.
