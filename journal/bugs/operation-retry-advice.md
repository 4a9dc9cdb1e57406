# Operations with an unknown outcome named no safe way to retry

**Found by** reading the program's error paths, by a model.

**Symptom.** After exit code 4, `open-accounts` and `participant register` advised a retry "with the same batch ID", for which they
have no option. A plain repetition opens or registers a second time.

**Cause.** They printed the SDK's message.

**Fix.** All operations print the `saltmarsh batch ... --wait` command that decides whether to repeat them.

**Test.** `operation_with_a_lost_response_names_the_command_that_resolves_it`.
