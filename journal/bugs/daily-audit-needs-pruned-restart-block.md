# The daily audit failed once the restart block was pruned

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** With `--restarts` and a state directory, the audit reported the pinned block as missing.

**Cause.** Each audit checked that pin again.

**Fix.** `audit.json` lists the audited restart blocks. The pin of the last audit descends from them.

**Test.** `audit_continues_without_the_header_of_an_audited_restart_block`.
