# One slow peer kept a validator on the reversed chain

**Found by** an independent test with a faulty member, by a model.

**Symptom.** A peer sent an unsigned record, and then each transition after 9 s. The validator served reversed balances for 62 s.

**Cause.** Only one exchange of records ran at a time.

**Fix.** An exchange with another peer starts every second, whether or not the earlier ones have ended.

**Test.** `peers_that_never_answer_do_not_delay_the_adoption_of_a_record`.
