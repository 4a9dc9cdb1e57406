# A backlog and late batch threads end an honest leader's term

**Found by** an independent review of the timing rules, by a model, with four honest validators as separate processes.

**Symptom.** Every batch thread was 300 or 600 ms late, and 7 or 16 threads sent batches of 3,900 transfers through one validator that did not lead.
One term ended for `censorship` in each of 5 runs, and the slowest call took 12 to 31 s (5.3 s without the delay). No term ended at 170 ms, or with single transfers at 600 ms.

**Cause**, by reading and not traced. The service clock allows for four late steps per delivery, and flow control needs more for a backlog.

**Open.** No fix was attempted.

**Test.** `backlog_with_late_batch_threads_replaces_no_honest_leader` is an expected failure. The simulator draws each step's lateness at random, and needs a higher limit:
the term ended with 2 of 6 seeds at up to 1 s, and with none of 6 at up to 600 ms. The test uses those two seeds.
