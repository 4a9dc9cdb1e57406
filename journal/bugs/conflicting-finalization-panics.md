# A conflicting finalization can cause a panic

**Found by** a review of the consensus code, without a reproduction, by a model.

**Symptom.** None was observed. After a fork, the process would not exit with code 76, which keeps systemd from restarting it.

**Cause.** The payload store reports that conflict with `expect`.

**Open.** No fix was tried. One attempt to cause it, with two finalized branches in a test of the state machine, did not reach that line.
