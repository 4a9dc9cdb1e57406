# Proof size

## Problem

A proof of one transfer may take 70,000 bytes, of which 101 signatures take 67,266. Each further
transfer of a bundle, from any block, may take 1,500. The first limit was easy. The second was not:
a 93-byte receipt, its 384-byte path and a 313-byte header leave room for 22 history digests, and
30 years of blocks need 32.

## Options

Worst case for one further transfer, in bytes. The last row is measured by
`each_further_transfer_of_a_bundle_meets_the_stated_bound`; the others are calculated from it.

| Design | 2^32 blocks (54 years) | 2^40 blocks |
|---|---|---|
| Header and two inclusion paths per transfer | 1,821 | 2,077 |
| One multiproof per tree | 1,757 | 2,013 |
| Also omit `receipts_root`, which the verifier derives | 1,725 | 1,981 |
| Also replace the header with a 52-byte summary (chosen) | 1,496 | 1,752 |

The multiproof saves only two digests in the worst case, two blocks in opposite halves of the tree.
It stays because the same algorithm is also the range proof of a batch and the proof of several
balances.

The block digest was first a plain hash of the header, which forces a proof to carry all of it. It
is now a hash of the height, timestamp, receipt count, receipts root and that plain hash.

**The limit is missed above 2^32 blocks**, by 32 bytes per doubling. No encoding meets it at 2^40
with these trees: 38 + 12 digests are already 1,600 bytes.

## Acknowledgements

A batch claim carries the batch body, not its receipts: about 10 bytes per transfer instead of 66.
The verifier computes the batch digest from the body, which also shows that no receipt is missing.
Building the claim for 50 transfers of a full block took 1.3-1.5 ms, nearly all of it hashing the
block's receipts again, and 4.5-7 µs with a cached tree, so the builder accepts one.

## Transition chains

Every key rotation is an epoch. With the full next set, one transition at 151 validators measured
545,802 bytes; yearly rotations by every member for 30 years would make a 2.5 GB file. Writing
unchanged members as their IDs gives 71,570 bytes, or 324 MB, and 94% of that is signatures.

[Salted leaves](leaf-salts.md) later removed the batch digest from receipts, and 15 bytes from each
size in the table.

## Verification time

Medians at n = 151 on one thread of a busy AMD EPYC virtual machine, as the range over three runs of
`cargo run --release -p saltmarsh-types --example measure_proofs`:

| Operation | Size | Time |
|---|---|---|
| Verify the largest proof of one transfer, Falcon-512 | 69,845 bytes | 1.2 ms |
| The same, ML-DSA-44 | 246,999 bytes | 4.6-6.2 ms |
| Verify the `Claims` for a batch of 50 transfers in a full certified block | 1,052 bytes | 21-23 µs |
| The same, 4,000 transfers | 40,042 bytes | 1.4-1.5 ms |
