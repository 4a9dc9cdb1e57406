# Backfill spread a reversed chain to honest validators

**Found by** an independent review of the change for [a holder with a gap](backfill-ignores-partial-holder.md), by a model. That change caused it, and no release has it.

**Symptom.** After a restart with data loss by release 0.3.0, one survivor returned with its old disk while the archive was lost or unmounted. Honest validators downloaded its reversed blocks, answered `final`
for reversed payments, and archived them. One exited with 76 when the archive returned.

**Cause.** Backfill accepted any peer's finalization as an anchor unless the distance in terms suggested a restart. Certificates of a reversed chain verify too, and release 0.3.0 skips only 100 terms.

**Fix.** The change is reverted. Backfill stores a block only if hashes link it to a header of the validator's own chain.

**Cost.** Peers do not regain blocks below headers that are lost everywhere.

**Tests.** `finalization_of_a_reversed_chain_authenticates_no_block_in_a_gap` covers a restart by this release.
`finalization_of_a_chain_reversed_with_a_small_view_gap_authenticates_no_block_in_a_gap` skips 100 terms, and fails without the revert. The restart by release 0.3.0 itself was checked on real processes.
