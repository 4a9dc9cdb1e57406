# One vote for a distant view hid a validator's omitted votes

**Found by** an independent test of consensus timing, by a model.

**Symptom.** One honest validator of four took 700 ms per sync. The faulty one sent one notarize vote for the view 2^64 − 1 with an invalid signature, and then none.
T stayed at 600 ms until twelve terms had failed, and transfers took up to 27 s, against 4.6 s without that vote.

**Cause.** Each peer's latest vote is recorded without verification, and its view never falls. L7 compared that view with the stalled one, so the peer never seemed to omit a vote again in that epoch.

**Fix.** For L7, a vote for a term beyond the window (C6) counts as no vote. An honest peer that is so far ahead counts as omitting its votes until this validator catches up.

An invalid vote for a nearby term still counts, but [another rule](needed-slow-disk.md#faulty-validators-evaded-the-rule-on-omitted-votes) then raises T.

On a busy machine, the slowest transfer of the original case now took 5.0 to 12.8 s in five runs. Without that vote, it exceeded 10 s in 9 of 14 runs before the fix, and in 12 of 15
after it, with medians of 10.1 and 12.2 s. The fix should not affect that case, but this sample does not exclude it.

**Tests.** `vote_beyond_the_window_does_not_hide_omitted_votes` and `forged_vote_in_each_term_does_not_hide_omitted_votes`.
