# One false answer kept a validator recovering after the peer was repaired

**Found by** an independent test of the promises, by a model.

**Symptom.** One of four validators started with an empty disk while a peer claimed view 2^63. It still did not vote 45 s after that peer ran the unchanged program.

**Cause.** A peer with any answer was never asked again, even if that answer could not count (R2).

**Fix.** A peer whose answer does not count is asked again while it advertises a lower view than that answer, and an answer with a lower view replaces it.
That equals the loss of the first answer and the late arrival of the second, which has the same nonce. A higher view replaces nothing, because
a validator that lags would otherwise never reach the view of any answer.

**Tests.** `peer_that_retracts_a_false_view_is_asked_again`, `answer_with_a_higher_view_replaces_no_answer`.
