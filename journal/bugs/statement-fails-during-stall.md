# Statements of a large network failed during a stall

**Found by** an independent check of clients' histories, by a model.

**Symptom.** With 4,100 participants and no quorum, a statement timed out although every validator answered.

**Cause.** A block has the heads of at most 4,096 feeds. The statement waited for a later block with its owner's head.

**Fix.** A client with 2f + 1 endpoints waits 3 s for the feed, and then has f + 1 validators confirm the blocks since the checkpoint. A client with fewer still needs the head.

**Tests.** `validators_confirm_the_end_of_a_statement_while_no_head_follows_it` failed before.
