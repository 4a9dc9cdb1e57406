# `proof statement` wrote a file that no verifier accepts

**Found by** an independent test of the proofs, by a model.

**Symptom.** A range of 1.5 million transfers gave a file of 282 MB and exit code 0. The format's limit is 256 MiB.

**Cause.** The client joined any number of pages.

**Fix.** It adds up the pages' sizes, and fails with the height at which to split the range.

**Tests.** None in the repository, because the case needs 1.5 million transfers. The finder's script was repeated.
