# Salted Merkle leaves

## Problem

The first sibling in a balance proof was the hash of the adjacent account's number, owner and
balance, so an exhaustive search found that balance. A payee could likewise test guesses of the
adjacent transfer, whose batch ID and digest its own receipt showed. With a small batch, the digest
alone confirmed guesses. A [review](library-review.md) found this; no test could have.

Salts must be equal on all validators and reproducible by an audit, yet unknown to participants.

## Source of the salts

| Option | Result |
|---|---|
| A secret that validators share | Needs distribution and rotation, and auditors need it too. |
| Random bytes from the leader | A faulty leader chooses predictable ones; empty blocks gain a payload. |
| `payload_digest` | Headers are public. |
| The batch's signature (chosen) | Already random, stored in the block, and absent from every proof. |

Only 41 bytes of the signature are hashed, which is one SHA-256 block instead of 11 or 39. Accounts
use a seed that absorbs every batch's key. Empty blocks advance it too; with a constant salt, an
unchanged sibling would reveal an unchanged balance. The cost is that every account leaf changes in
every checkpoint, which excludes incremental hashing. Checkpoints already hashed all accounts.

## The batch digest

The first design kept a salted digest in each receipt and added the salt: 109 bytes, so a further
bundle transfer would take 1,512 bytes at 2^32 blocks. But the digest had only two purposes. It
identified an operation, and it showed that a whole-batch claim omits no transfer. Operations keep
it, and a one-byte `is_last` flag serves the second purpose. The largest leaf shrank from 93 to 78
bytes, a proof to 69,469 and a further transfer to 1,481. A transfer count would have worked too, but
reveals more to the payee.

## Cost

Salt derivation alone, as the range of the medians of three runs on a machine with a load average of
150 on 32 cores. The gain from shorter receipts was not measured.

| Input | Salts | Seed |
|---|---|---|
| 100 batches of 40 transfers | 0.09-0.11 ms | 0.013-0.016 ms |
| 4,000 batches of 1 (70 ms to validate) | 1.7-1.9 ms | 0.6-0.7 ms |
| 2 million accounts (520 ms per checkpoint) | 31-36 ms | |

`rand_chacha` was already a dependency, and a test compares it with RFC 8439. It computes at least 16
salts per key, which is wasted on batches of one.

## Client checks

- A balance must be of the certified header's checkpoint or the previous one. Requiring the latest
  would refuse an honest validator that is still writing that snapshot.
- A feed entry's signer is proven, and genesis gives the owners of its accounts. For later accounts,
  asking the same validator proves nothing, and a participant's token cannot request a proof of
  another's account, so those entries are accepted.
