# The restart record

## Problem

After a restart with data loss, the reversed chain and the current one have the same network ID and valid certificates. Release 0.4.0 guessed which was
current, from the terms and the milliseconds between two headers. But a disk from before the restart and a disk of the reversed chain get the same answers
from their peers, although one must rejoin and the other must not. No guess can separate them, so both stayed expected failures.

## Decision

The quorum that signs the restart block also signs a record of it. The handshake compares the digest of the latest record. An outdated validator obtains the records,
moves its reversed blocks aside and rejoins. `may_be_reversed`, `find_reversing_block`, the discarding of transitions at run time, unconfirmed tips, `--above-view` and
the loss times are deleted.

The first design was checked only by reasoning. These parts of it changed:

| First design | Fault | Rule now |
|---|---|---|
| Every record has signatures | A second restart can reverse the validator set that signed the first, so nobody can verify it. | Only the latest has signatures. Hashes cover the others. |
| Any valid record is adopted | A quorum of retired keys and one faulty peer could roll every validator back. Before, they could only stop it. | Unless the signers' set descends from the validator's latest one, more than f of their keys must be in it. |
| An outdated peer gets only the records | It cannot verify signers of an epoch that it has not seen. | It also gets the transitions up to that epoch. |
| A record replaces the view gap by clocks | Votes do not name the incarnation. In a reused view, one faulty peer can replay a nullification of the reversed chain, and so fork the new one. | The gap stays, for every restart. Nothing is inferred from it. The previous record's view replaces `--above-view`. |
| A restart block proves its chain | The last block of an epoch can be in both chains. | If data may be lost, the record has the later view of the finalization, and no header proves it. |
| Downloads wait for a quorum | Consensus repair also fetches certificates and up to 48 blocks. | Certificates from peers wait too. |
| Process IDs come from the greeting | The simulator has no greeting. | The recovery nonce serves: it is random for each process, and a lost validator sends it to every peer. |

**A gap without clocks** was considered: a fixed stride of terms for each record. Two restarts from one backup of the keys would then use the same views, and could even
sign the same record. Only time orders restarts that do not know of each other.

**Competing records** could be ordered by view. But after a restart with clocks that were ahead, one survivor would then reverse the current chain on every validator.
They are refused instead, and an operator copies the right file.

**Restarts without data loss** get a record too. Reverted virtual machines make a plan appear complete, so a second kind of restart would need a second guess.
The cost is that a validator that did not sign loses its WAL.

**An empty WAL is kept.** At first, every validator that learned of a record lost its WAL. That included each one that joins years later, and a network of one could then
never add a second: `validator_that_joins_after_a_restart_keeps_its_new_wal`.

**Starting again** uses `exec`. The transport, the caches and every thread hold state of the old chain, and the simulator's reopening is then what the node does.

## Batches of the reversed chain

A guard states the length of the reference log at a height. A batch of the reversed chain can name a height that the new chain has not reached, so the ledger checks
no reference against it. Once the payer has repeated the payment, the log has the stated length, and the old batch pays again: `batch_of_a_reversed_chain_pays_no_reference_twice`.

A ledger rule that refuses a guard above the tip needs a new protocol version, and the new chain soon passes that height anyway. The restart block's timestamp needs neither:
it is beyond the validity of every earlier batch, 70 s after the reports by default. An `expired` answer stays true, because such a batch can never execute on the current chain.
The procedure usually takes longer than that. If not, block time is constant meanwhile, and IDs from the local clock are refused for the first 10 s.

Tests found two mistakes:

- The simulator failed in 11 of the first 760 seeds. A second restart from the same backup reversed a chain whose time was still ahead from the first. The margin is now added once for each reversed record.
- Every validator reported `clock_skew` for a minute after a quick restart. The clock monitor now exempts the restart block's time.

Block time never decreases, so a restart with wrong clocks would now move it for good. `sign` therefore refuses a median time in the future.

## Restarts without a record

Deleting `find_reversing_block` was a mistake. After a restart by release 0.4.0, and until its record is signed, nothing else recognized the reversed chain.
One finalization of that chain then stopped each validator that received it, with exit code 76. A returning survivor with a longer chain sent one, and so could any faulty validator.
The check of that case had been changed to use a record, so nothing failed.

The two deleted functions differ. `may_be_reversed` guessed whether an unknown chain has a restart. `find_reversing_block` read the validator's own chain, where a restart block is certified
and recognizable: it lacks a leader state, and skips at least 100 terms. No ancestor has a view in that gap. The rule is back as `is_skipped_by_restart`, for finalizations only.
A real fork has no such block, so it still stops the validator. Two cases hide one, as in release 0.4.0: a stall of 100 views in protocol version 1, and missing headers around that view.

## Which records count

Records in the keys and in the data directory were first trusted as they were. Now every reader that acts on them verifies their signatures, which also cover the network ID.

| Source | Signers' set | If that set is unknown |
|---|---|---|
| A peer | The peer's transitions | Refused |
| The keys | `restart-signers.json`, `peers.json` or the data directory | Applied only if no block and no WAL is removed |
| A data directory or backup | The same | Damage, unless the keys or `--restarts` have the records |
| An archive | The audited transitions, or the data directory | They only select windows, whose certificates are verified |

A type for verified records was considered. But an empty disk must take records that it cannot verify yet, or a second restart would compete with the first.
So the check is inside `apply_restart_history`, the only function that removes data for a record.

## Checks

An eighth of the simulator's runs end with one or two restarts, from a backup or after lost disks, and the other validators return in random order. Of 3,000 seeds,
272 had a restart that may lose data, 81 a complete one, and 168 a validator that adopted a record. One seed showed that evidence of a reversed epoch was attributed by the current
epoch's indexes; the API now omits it.

The simulator's random runs skip restart blocks that end an epoch, and have no retroactive or competing records. Scripted tests cover those.

## What remains

- More than f faulty validators can still fork the chain, and peers without the header then cause a snapshot on it: `peers_without_the_header_cause_no_snapshot_on_a_forked_chain`.
- After a restart by release 0.3.0, consensus can accept a reversed certificate of a higher view.
- A validator that never stopped, and reaches only survivors, serves the reversed chain.
- With more than f wrong clocks, the view and the timestamp of a restart can be too low.
