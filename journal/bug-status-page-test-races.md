# The status page's test of a failed term raced with the term

**Found by** a developer's repeated runs: one failure in 11. It failed again in 1 of 24 runs on a busy machine.

**Symptom.** "states who failed, when and why, and who leads now" waited in vain for "disconnected, silent or behind".

**Cause.** The test was wrong. In the recorded failure, the term ended with `proposal_timeout` before validator 0 saw the disconnection, and
the page said so. The test also took the leader from the page, which can be one poll old.

**Fix.** The test reads the leader and its term from the API, and expects the same sentence, now with that term's number. If the API shows that the term ended for
another cause, it kills the next leader, at most twice. 40 runs on a busy machine passed.
`peers_and_the_killed_leader_itself_report_its_failed_term` checks the cause itself without this race, with a timeout of 5 s.
