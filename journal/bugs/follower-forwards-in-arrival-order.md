# One participant's backlog at a follower delays the others

**Found by** an independent test of followers, by a model.

**Symptom.** With twice the capacity from one participant, the median latency of another was 3.9 to 5.5 s, instead of 0.2 s at a validator.

**Cause.** The follower forwards from one queue, and repeats every pending batch after 1.5 s.

**Open.** No fix was tried. The queue needs turns per participant.

**Expected failure.** `backlog_of_one_participant_delays_no_batch_of_another`.