# `export` fails while at most f listed validators run

**Found by** an independent test of the approvals' incarnation, by a model.

**Symptom.** With four validators listed and one running, `export validators` timed out. Release 0.5.0 exported. Listing only the running validator works.

**Cause.** The export states the incarnation, so it needs the restart records. A client that lists 2f + 1 validators requires f + 1 answers for those.

**Open.** No fix was tried. One answer cannot exclude a later restart, and others rely on the exported file.
