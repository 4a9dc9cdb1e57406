# A member with a replaced disk joins the chain of removed validators

**Found by** an independent test of the latest fixes of restarts, by a model.

**Symptom.** Three removed validators restarted from their old backup, and a member replaced its disk. It adopted their record, and served a balance without an acknowledged payment. The other members then exited with 78. With release 0.5.0, it also adopts the record, but the others keep running.

**Cause.** `continue_exchange` verifies the record against the latest set of the local chain. After a loss of the disk, that is the genesis, although `keys/peers.json` has a later one.

**Open.** No fix was tried, and no test shows it.
