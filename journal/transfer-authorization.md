# Transfer authorization

## Problem

Every transfer needs a post-quantum authorization that all 151 validators check. A Falcon-512
signature has 666 bytes, and a transfer with a reference about 25.

## Options

Blocks of 4,000 transfers. Sizes are calculated. Times are medians from the `reference` and
`single_transfers` scenarios of `cargo bench -p saltmarsh-ledger`, with the library's verifier.

| Option | Payload | Signature time | Validation | Keys in the state |
|---|---|---|---|---|
| A key per account, a signature per transfer (not built) | 2.9 MB | as in the next row | as in the next row | 1.8 GB for 2 million accounts |
| A key per participant, a signature per transfer | 2.9 MB | 51 ms | 70 ms | 180 KB for 200 |
| A key per participant, a signature per 40 transfers | 0.17 MB | 1.3 ms | 3.3 ms | 180 KB |
| Only the ingress validator verifies (not built) | 0.1 MB | none | | 180 KB |

The last option lets one Byzantine leader move anyone's money. The first two exceed the 16 ms CPU
budget per block fourfold.

## Decision

A participant signs a batch of any size from 1 to 4,000, so the second option remains available as
a special case. Each transfer has its own outcome: one overdraft does not reject the other payments.

- **Keys come from the parent block's state.** If a rotation applied within its block, signature
  verification would depend on execution order and could not be one `verify_batch` call.
- **The mempool records the key that verified each batch.** The builder compares it with the
  parent's key, so it never proposes a stale signature and never verifies one again.
- **The batch ID determines expiry.** Deduplication state is bounded without sequence numbers, with
  which one lost batch would block all later batches of its participant.
- **Issuance and redemption are transfers** that the authority signs, so every balance change has
  the same receipt and proof. The authority can combine the two to move any funds; each step is a
  provable entry.
