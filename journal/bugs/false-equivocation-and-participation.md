# Honest leaders were named for equivocation, and a silent validator appeared to vote

**Found by** independent tests of the network and of one faulty validator, by models.

| Symptom | Cause | Fix |
|---|---|---|
| Networks without a faulty validator logged `cause="equivocation"` 60 times. | After a split lottery, each winner proposes several blocks. Only for the first was the proposer compared with the local winner. | The proposer is compared at every index. |
| One vote for view 2^64 − 1 made `is_voting` true for the rest of the epoch. | Monitoring read the highest vote that recovery keeps, which may be of any view. | It has its own record. A vote counts only within the window of C6 or below it, and for no later view than the one in which it arrives. |
| A validator that kept sending late, invalid votes appeared to vote. | Votes are verified only when a certificate needs them. | Monitoring verifies each peer's latest vote every 2 s, and counts none while that sample is invalid. That is up to 75 more verifications per second with 151 validators. |

**Tests.** `blocks_of_another_lottery_winner_are_no_equivocation_of_the_leader`, `vote_for_a_future_view_does_not_count_as_a_later_participation` and
`late_invalid_vote_does_not_count_as_participation`.
