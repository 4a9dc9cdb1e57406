# Sizing ignored the memory limit of cgroup v1

**Found by** an independent test from public reports, by a model.

**Symptom.** With a limit of 3 GiB, the API's budget was 4 GB.

**Cause.** Only `memory.max` of version 2 was read.

**Fix.** The lowest of `memory.max`, `memory.high` and `memory.limit_in_bytes` applies, over the process's groups and their ancestors.

**Tests.** `memory_limit_includes_version_1_and_the_throttling_limit`.
