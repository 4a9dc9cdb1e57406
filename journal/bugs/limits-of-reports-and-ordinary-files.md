# Long IDs, large messages and ordinary files failed

**Found.** An independent test of payment files, by a model. pacs.002 cut two run IDs to one. `verify` refused a message that had been paid. `.50` was no amount. The remedy for a missing final line break needed `--check`, which refused the file too.

**Cause.** Each had its own limit or rule, which disagreed with that of the input.

**Fix.** A shortened ID ends with the run's tag. Both commands share one limit. The error prints the digest.
A file that ends in `INV-1` stays refused without it: the file that is cut inside `INV-12` has the same bytes and the same total.

**Tests.** `status_reports_of_long_run_ids_name_different_messages`, `verifies_a_message_above_64_mib`, `parses_an_amount_without_an_integer_part`, `pays_a_file_that_ends_in_a_reference_with_the_digest_of_its_error`.
