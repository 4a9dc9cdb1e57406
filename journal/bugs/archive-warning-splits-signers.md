# Operators with different archives signed different restart blocks

**Found by** an independent review of a fix, by a model. No release had it.

**Symptom.** All four disks were reverted, and two operators had an archive. All got one digest, and the other two signed it. The two with the archive were refused, added `--above-view` as documented,
and signed another block, so that neither block had a quorum. `--above-view` alone also reversed archived final blocks without `--accept-data-loss`.

**Cause.** The refusal came after the comparison of digests, and its remedy changed the digest. `sign` took `--above-view` for consent.

**Fix.** Where the archive requires `--above-view`, `plan` fails and prints no digest. `sign` always requires `--accept-data-loss` for archived blocks that it does not keep, and its refusal names only that option,
which keeps the digest. If the signed view is too low, it tells the operators to repeat the restart after `finish`.

**Cost.** A restart that only raises the view above an archived, already reversed chain needs `--accept-data-loss` too.

**Limit.** If n − f operators have no archive with those blocks, and do not hear from one who has, nothing warns them.

**Test.** `restart_reports_the_archived_blocks_that_it_reverses`.
