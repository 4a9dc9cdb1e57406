# Indexes of a reversed chain outlived a restart with data loss

**Found by** an independent test of the core, by a model.

**Symptom.** A validator's feed and statements omitted transfers of the new chain, with status 200. Another validator could prove no old block after a power loss.

**Cause.** A crash before a commit, or a backup during a flush, leaves an account index or history nodes above the committed tip. Neither identifies its chain. That is harmless until a restart with
data loss puts other blocks at those heights: the account index was then kept, and a power loss undid the unsynced writes over the history nodes.

**Fix.** Opening a store durably removes both above its tip.

**Cost.** One more listing per start, and after a crash one sync and at most the rebuild of those files.

**Limit.** An index that an earlier release has already kept in this way is not recognized. Deleting `account-index/` rebuilds it.

**Tests.** `account_index_of_a_reversed_chain_is_not_used` and `power_loss_restores_no_history_node_of_a_reversed_chain`.
