# A transition without its block stopped the network during a removal

**Found by** an independent test with one faulty validator, by a model.

**Symptom.** A faulty validator of five alone finalized the removal of a paused one, and served the transition but no block. The four honest
validators stayed one block behind, also after restarts.

**Cause.** Catch-up stored the transition, and the transport retired the removed validator's key. Consensus did not get the
certificate. It kept proposing the last block again, which needed the vote of the retired validator.

**Fix (C11).** Consensus adopts the stored finalization that ends its epoch, at its start and whenever catch-up's target rises. The block's
holders finalize it without another vote. This also recovers a network that 0.3.0 left in the stall. A stored transition at or below the ledger's height is ignored: a restart with data loss has
reversed it, and the first version of this fix would have stopped such a network.

**Rejected: retiring keys only when the ledger leaves their epoch.** A verified transition proves that the old quorum is no longer needed. A removed
holder of the block learns of the transition from its retirement notice, and may still serve catch-up. Keeping old keys current would instead let a stolen,
rotated key speak for its validator at every lagging peer.

**Tests.** `epoch_ends_with_a_transition_whose_block_no_peer_serves` and `epoch_ends_with_a_transition_that_was_stored_before_a_restart` in `saltmarsh-sim/tests/sim/withheld_finalizations.rs`. The simulator now models the retirement notice.
