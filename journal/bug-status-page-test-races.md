# The status page's test of a failed term raced with the term

**Found by** a developer's repeated runs: one failure in 11. It failed again in 1 of 24 runs on a busy machine.

**Symptom.** "states who failed, when and why, and who leads now" waited in vain for "disconnected, silent or behind".

**Cause.** The test was wrong. It took the leader from the page, which can be one poll old. When it ran alone, it could also kill the leader before the first block was final.
In an epoch's first term, validators wait for a disconnected leader, which may be starting, so that term ended with `proposal_timeout`, and the page said so.

**Fix.** The test waits for a final block, reads the leader and its term from the API, and expects the same sentence, now with that term's number.
`peers_and_the_killed_leader_itself_report_its_failed_term` checks the cause without a browser.

**Failed attempt.** The first fix blamed a late signal, and tolerated two kills with another cause. A review by another model recorded the height at each kill: all 4 kills at height 0
had another cause, and all 39 later ones had the expected cause.
