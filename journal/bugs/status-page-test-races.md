# The status page's test of a failed term raced with the term

**Found by** a developer's repeated runs: one failure in 11. It failed again in 1 of 24 runs on a busy machine.

**Symptom.** "states who failed, when and why, and who leads now" waited in vain for "disconnected, silent or behind".

**Cause.** The test was wrong. It took the leader from the page, which can be one poll old. In two more cases, the term ended with `proposal_timeout`, and the page said so:

- The kill preceded the first final block. Until then, validators wait for a disconnected leader, which may be starting. All 4 kills at height 0 had another cause, and none of 39 later ones.
- On two overloaded cores, the killed process kept its connections until the timeout. In each of 36 such kills, its exit took over 240 ms; on a less busy machine it took about 10 ms.

**Fix.** The test waits for a final block, reads the leader and its term from the API, and expects the same sentence, now with that term's number. It repeats a kill only if the exit
took over 200 ms. 24 runs on those two cores passed. `peers_and_the_killed_leader_itself_report_its_failed_term` checks the cause without this race, with a timeout of 5 s.

**Failed attempts.** The first fix tolerated two kills with any other cause, which a review by another model found too weak. Without any repetition, 14 of 31 runs on those cores failed.
