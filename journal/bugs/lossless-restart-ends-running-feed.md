# With validators of release 0.5.0, a restart without data loss ends running feeds

**Found by** an independent test of the client's handling of restarts, by a model.

**Symptom.** After the restart, a running feed's cursors have no tag. `accept_hold` of a current hold fails with `chain_replaced`, the feed ends, and its saved cursors are refused. The SDK of release 0.5.0 is not affected, nor are upgraded validators.

**Cause.** `Feed::check_cursor` fetches the records only for the first page, and release 0.5.0 names no incarnation. `check_hold_cursor` fetches them later, and refuses the client's own cursors.

**Open.** No fix was attempted, and it has no test yet. Calling `prepare_hold_cursors` for each page would make feeds [depend on the validators' APIs](holds-need-validator-apis.md) too.
