# False clocks and one slow clock hold block time back (open)

**Found by** an independent test of consensus timing, by a model.

**Symptom.** One clock of seven was 10 minutes behind, and two faulty validators advertised its time to everyone. Block time stood still under honest leaders.
A transfer whose ID had the true time fitted no block, so leaders were replaced for censorship until the slow validator led: 5 and 21 terms, 3.3 s and 9.1 s.

**Cause.** A leader lowers its timestamp to what q − 1 peers' clocks accept (L5), although the slow validator would accept the attested time.

**No fix was tried.** The leader must know that the slow validator accepts an attested time, which release 0.3.0 does not, and that it has one. From protocol version 4 on, the former is certain.

**Test.** The expected failure `block_time_advances_while_faulty_validators_advertise_the_time_of_a_slow_clock`.
