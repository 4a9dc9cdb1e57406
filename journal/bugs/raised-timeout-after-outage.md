# A timeout that was raised during an outage outlasted it

**Found by** an independent test of consensus timing, by a model.

**Symptom.** While one honest validator was paused, faulty ones sent only nullify votes. After it returned, a new transfer took 13 to 14 s, even with one faulty leader of four.

**Cause.** From the twelfth term without a finalization, each raises T, up to 4 s (L7). Terms that failed for lack of an honest quorum counted too, and T fell by a third only per 4T of finalizations.
Each faulty leader then cost 6.5 s, and the service clock ran 24 times slower.

**Fix.** A peer that advertises `can_lead` again after 3 s or more undoes these raises and restarts the count of terms. The validator that returns does not count the terms that it skips.
These raises also slow the service clock only in proportion to T.

**Cost.** Each peer has this effect once until a block is final without a raise. In a network that needs the raise, each faulty validator can thus postpone it by twelve terms.

**Tests.** `timeout_that_faulty_validators_raised_during_an_outage_ends_with_it` and `return_of_a_peer_undoes_the_raises_once_and_restarts_the_count_of_failed_terms`.

## A second outage within one stall

A lead of the test of that fix, by a model. T stayed at 4 s after the validator's second return, for two reasons. Each peer could undo the raises only once. And the returning validator
took its two pauses for a recurring delay, which T then followed for 6 s.

A peer now undoes the raises again if a whole term at the largest T has failed in its absence. Faulty validators cannot exploit that for long, because such a term succeeds under an honest leader.
A validator also forgets its delays from before a pause of 9 s or more. A second outage that ends while T is still growing does not undo the raises.

**Test.** `timeout_that_faulty_validators_raised_during_a_second_outage_ends_with_it`.
