# One failed read destroyed an archived object of a reversed chain

**Found by** a review of [what a restart does to the archive](restart-ignores-archive.md), by a model, and by an independent test of the operator's tools, by a model.

**Symptom.** After a restart with data loss, the new chain overwrote an object without a copy in `replaced/` if its one read of that object failed. That object can be the only record of acknowledged transfers.

**Cause.** An unreadable object counted as absent, so that a repair can replace it.

**Fix.** The first upload of a window that ends after a named restart block fails instead, and is repeated. A repair of a window that has a catalog still replaces unreadable objects.

**Cost.** In such a window, a permanently unreadable object must be deleted by the operator before a validator without its catalog can archive it.

**Test.** `failed_read_does_not_replace_an_object_of_a_reversed_chain_without_a_copy`; for the cost, `permanently_unreadable_object_after_a_restart_delays_only_its_window_until_it_is_deleted`.
