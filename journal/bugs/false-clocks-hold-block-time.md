# One slow clock held block time back while f validators were down or advertised its time

**Found by** an independent test of consensus timing, by a model.

**Symptom.** One clock of seven was 10 minutes behind, and two faulty validators advertised its time to everyone. Block time stood still under honest leaders.
A transfer whose ID had the true time fitted no block, so leaders were replaced for censorship until the slow validator led: 5 and 21 terms, 3.3 s and 9.1 s.
Block time also stood still while two validators were down.

**Cause.** A leader lowered its timestamp to what q − 1 peers' clocks accept (L5), although the slow validator would accept the attested time.

**Fix.** Under protocol version 4, a leader does not go below the time that q − 1 validators, and at least f + 2, advertise, itself included. That is the time attested to the slow
validator. Voters judge a stale block time by the same floor. Earlier versions keep the old rule, because a voter of release 0.3.0 would refuse every such block.

**Tests.** `block_time_advances_despite_a_slow_clock_while_f_validators_are_down`, `block_time_advances_while_faulty_validators_advertise_the_time_of_a_slow_clock` and
`leader_cannot_hold_block_time_back_by_advertising_the_time_of_a_slow_clock` failed before the fix. `one_fast_clock_and_f_faulty_validators_do_not_move_block_time_forward` covers the bound.

## What no rule can do

A validator sees only advertised clocks, so these pairs of situations give it the same messages:

| Block time must advance | It must not, if only a whole quorum may move it |
|---|---|
| f validators are down, one clock is behind, and q − 1 are right | f are down, one clock is right, and q − 1 have stepped ahead |
| f validators confirm one slow clock and do not vote | f + 1 clocks are right, the votes of f of those are delayed, and q − 1 have stepped ahead |

Finality with one slow clock therefore implies that block time follows a lasting step of q − 1 clocks. From five validators on, that takes f + 2 or more, which is beyond f faults and one wrong clock.
With four, it would take one faulty validator and one fast clock, and block time never returns. Four validators therefore wait, as the expected failure
`block_time_advances_despite_a_slow_clock_while_one_of_four_validators_is_down` shows. Batches whose IDs derive from block time still become final.
