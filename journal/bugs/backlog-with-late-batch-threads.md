# A backlog and late batch threads end an honest leader's term

**Found by** an independent review of the timing rules, by a model, with four honest validators as separate processes.

**Symptom.** Every batch thread was 300 or 600 ms late, and 7 or 16 threads sent batches of 3,900 transfers through one validator that did not lead.
One term ended for `censorship` in each of 5 runs, and the slowest call took 12 to 31 s (5.3 s without the delay). No term ended at 170 ms, or with single transfers at 600 ms.

**Cause**, by reading and not traced. The service clock allows for four late steps per delivery, and flow control needs more for a backlog.

**Fix.** [Flow control](../flow-control.md) replaced the rules. The ingress now forwards such batches within its credit instead of offering them.
The simulator's two failing seeds pass in `backlog_with_late_batch_threads_replaces_no_honest_leader`. The real processes were not run again.
