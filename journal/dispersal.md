# Dispersal of payloads

## Problem

A leader that sends a 170 KB block to 150 peers sends 25 MB before the last one can vote. Erasure
coding spreads that over all validators, at the cost of the code's expansion.

## Options

Commit `c490266` contains all three, selected by `SM_SHARDS`; `6816088` removes the losers. WAN
setup, `reference` traffic for 16 to 20 s, one run each. The first row had three forward targets,
the others two.

| Option | Sent per block, median (max) | CPU per block | Finality p50 | Acknowledgement p99 |
|---|---|---|---|---|
| **101 of 151 shards** | 486 (542) KB | 21.6 ms | 204 ms | 661 ms |
| 51 of 151 shards | 714 (741) KB | 22.5 ms | 205 ms | 665 ms |
| Whole blocks from the leader | 262 (1,770) KB | 24.9 ms | 499 ms | 3,788 ms |

With 51 shards a notarization implies that the block can be decoded, but it needs 47% more traffic
and is no faster. That variant still decoded only after the notarization; decoding at the 51st vote
could hide about 2 ms of validation, and was not built.

## Details

- **Shards are not verified on arrival.** The re-encoding check covers all of them at once. Only a
  mismatch has them verified singly, and that suspends the sender.
- **Repair returns the missing shards** by bitmap, from any validator that has the block. The paper's
  repair of one's own shard uses less traffic under attack, but needs a further hop and every
  validator to keep all shards.
- **The erasure locator is evaluated directly.** `reed-solomon-simd` transforms all 65,536 field
  elements per decode, a fixed 0.3 ms; the code has only 165 points.
- **The leader's own shard** travels in the proposal, which saves a message per peer. Above 4 KiB it
  follows separately; see [single transfers](single-transfers.md).
