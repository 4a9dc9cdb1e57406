# Twelve stalls in a million seeds

## Problem

A campaign of 1,000,000 seeds at `df9f1d5` failed 12 times with `P5: quorum serves no new block`.
In each run exactly a quorum was connected, and one member never requested blocks that the others
held, so its vote was missing. The checker was right: no longer timeout would have ended these stalls,
only another validator's return. Its limits are unchanged.

| Cause | Seeds |
|---|---|
| Stale view bound in block repair | 26097, 119011, 199883, 206186, 543255, 543468, 715352, 777915 |
| Unreachable catch-up target | 288261, 516225, 735511, 957881 |

## Stale view bound in block repair

Until a candidate's header is known, its view is an upper bound, and C3 requests the block only from
peers whose complete view reaches that bound. `add_candidate` kept the first bound that it was given.

In seed 206186 a restarted validator learned of a block through a notarized child of view 5, so the
bound was 4. The block was of view 3, which was also the highest complete view of the honest peers.
The notarization of view 3 arrived later and left the bound at 4, so no peer was eligible. Every
proposal extended that block, and views timed out up to 21, where the run ended.

The traces were misleading: they are full of unanswered requests for a nullification of view 3. Those
are a consequence. The defect shows only as the absence of any `block_request`.

`add_candidate` now keeps the lowest bound. A holder advertises a complete view, C3 fetches that
view's notarization, and the bound falls to a view that the holder reaches.

## Unreachable catch-up target

Catch-up only ever raised its target, and requests ranges only from peers that can authenticate them
against it.

In seed 288261 a validator at height 4 obtained the epoch's last finalization, at height 9, from the
one Byzantine validator that held it, which then became unreachable. The honest peers were at height
8 and needed this validator's vote to finalize height 9. It never asked them for heights 5 to 8.
After a stall it asked only for a higher target, and in the next epoch, because it had already
authenticated the transition.

Now, after a stall in which at most f peers claim the target and another claims a height between the
tip and the target, catch-up requests a finalization of its own epoch and accepts a lower one. The
source of the old target is asked last, so it cannot restore that target at once.

Review found a defect in the first version of this fix, which passed all 12 seeds: a range requested
for the old target could extend beyond the new one, and would have imported an epoch's last block
without its finalization. Imports now end at the target. The test is
`range_for_a_replaced_target_is_imported_only_up_to_the_lower_target`.

## Verification

A code change can make a seed pass merely by changing its run, so the traces were compared with and
without the fixes. In all 12, the first new event is the missing request: a `block_request` for the
candidate whose bound was lowered, or a request for the lower finalization. All 12 then pass.
`crates/saltmarsh-sim/tests/sim/repair_sources.rs` scripts both stalls.

With only these fixes (`d37075b`), seeds 1,000,000 to 1,019,999 had no P5 failure. A quorum resumed in
0.7 s at p50, 3.2 s at p99 and 11.55 s at most. Seed 1018700 exceeded the WAL size bound. At the old
rate of 12 per million, 20,000 seeds can reveal a regression but cannot show that no stall remains.
