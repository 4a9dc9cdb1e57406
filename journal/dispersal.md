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

## Decoding with k = f + 1

With 51 of 151 shards each shard has twice the size, and the
root check encoded every payload again. The decoder's last transform already evaluates the parity
points, so `dispersal/interpolation.rs` calls the library's transforms itself and keeps all shards. It works
on stripes, so that a large block's work buffer stays in the cache.

Decoding and checking the root from every third shard, with cold caches; median of 41 alternating calls, in µs:

| Payload | Before | Stripes of 1 KiB | Change | With stripes of 256 B; 512 B; 2 KiB |
|---|---|---|---|---|
| 21 KB | 317 | 244 | −23% | −22%; −24%; −21% |
| 170 KB | 1,420 | 1,069 | −25% | −13%; −14%; −22% |
| 1 MB | 8,209 | 4,673 | −43% | −39%; −42%; −44% |
| 2.8 MB | 26,868 | 16,757 | −38% | −37%; −38%; −37% |

A payload of 21 KB has one stripe of 512 B or more, so its gain is that of the omitted encoding.

## GFNI

The library multiplies with AVX2 table lookups. `dispersal/gfni.rs` uses two bit matrix instructions per 32 symbols, through the
safe `kernel!` macro of `fearless_simd`, on processors with AVX-512 and GFNI. The method is that of the previous table, on another day:

| Payload | Decoding and root check, µs | Encoding with the Merkle tree, µs |
|---|---|---|
| 21 KB | 208 → 116 | 106 → 78 |
| 170 KB | 926 → 555 | 696 → 610 |
| 1 MB | 5,142 → 3,593 | 2,638 → 2,050 |
| 2.8 MB | 13,956 → 8,740 | 6,458 → 6,103 |

Hashing and copies now take longer than the field operations.

## Votes without Merkle paths

A path serves only to identify the sender of a wrong shard. `1068ace` omitted it until a validator saw a
mismatch and advertised that; `06fdc8d` removes this again. By calculation, at 151 validators and 50 ms,
it saved 12% of the bytes, and a notarize vote fitted one segment up to a payload of 34 KB instead of
21.5 KB. A second segment also causes an immediate acknowledgement: with 51 validators we counted about four
packets per peer and block for two votes. It passed the simulator's tests with corrupted shards, and was
not benchmarked. Shard subscriptions save more, leave only about 6% to gain, and are one adaptive mode already.
