# With four validators, one false delay and one slow disk protect a censor

**Found by** an independent review of the timing rules, by a model, with four validators as separate processes.

**Symptom.** One honest validator, which no quorum needed, took 300 or 450 ms per sync. A faulty leader advertised the longest delay and censored. A transfer took 11 to 15 s.

**Cause.** The service rule adds the median delay's whole raise of T to a tolerance of T / 4. It used the upper median, which two of four validators set.

**Fix.** The service rule uses the lower median, which more than half of the validators reach. The remainder of the raise extends it only in proportion.
T still follows the upper median, so that two slow validators of four raise it without a failed term. Odd numbers of validators are unaffected.

**Cost.** While exactly half of the validators are late, the service rule tolerates less lateness of an honest leader than before.

**Test.** `service_timeout_includes_the_whole_raise_only_if_a_majority_of_four_is_late`. Without the fix, its service timeout is 4,000 ms instead of 1,450 ms.
