# Statements and expiries from one server

## Problem

[Range proofs](feed-entries.md) existed, but `get_statement` and the confirmation of an expired batch still asked f + 1 validators: 51 copies of each statement with 151.

## Statements

The plan was one call of `get_range_proof`. That fails for the most common statement, the one up to the present: an account's range can end only at
its next transfer or at a certified checkpoint. The client splits the range instead.

| Blocks | Source |
|---|---|
| Before protocol version 5 | f + 1 validators |
| Up to the latest certified checkpoint | The account's range |
| After it | The owner's feed, which a head ends at any block. The client applies the account's transfers to the proven balance. |
| After it, if that feed has over 10,000 receipts | f + 1 validators. A busy bank's feed since the checkpoint can be millions of receipts, for an account with none. |

Each joint compares the two balances. Until version 5 had a certified checkpoint with the account, the client's validators confirmed everything, which let [one server forge a statement](bugs/one-server-forges-statement.md).

Two options were not built. Waiting for the next checkpoint would delay each current statement by up to its interval. Trying the account's range first would
cost f + 1 requests whenever it fails, because an error needs that confirmation too.

A range with a time bound can start at any height between two receipts, but a statement names exact heights. One server therefore names the height of a time, and two proven headers check it.

A statement without an end still asks all validators for their latest block. An old statement is true too, so no proof shows that one is current.

The times below are of the Python SDK with four validators on a shared machine, in three alternating runs. The unproven column is one server, and f + 1 validators each do that work.

| Account | Proven | Unproven, one server |
|---|---|---|
| 100,000 entries in large batches | 1,123, 564, 592 ms | 1,129, 1,504, 1,476 ms |
| 100 entries in 100 blocks of 1,000 transfers | 191, 30, 31 ms | 4, 6, 8 ms |
| No entry | 14, 19, 18 ms | 1, 14, 4 ms |

A sparse account is slower, probably because the server rebuilds the trees of each of its blocks. The proven column also includes the poll of all validators.

## Expiries

One proof per batch would download the signer's feed of a whole validity period for each. Batches expire by the thousand, after an outage or during an overload.

- A range extends 10 s beyond its batch on both sides, and the client keeps eight. In the test, 100 expiries took two requests for pages.
- A range with over 2,000 receipts is abandoned, as is one that takes over 3 s. Batches whose validity overlaps that one's then use f + 1 validators without another attempt.
  So an overloaded network serves at most one such download per client and validity period.
- A client with fewer than f + 1 endpoints has no alternative, so only its submission's timeout ends the download. At first the 3 s applied to it too, and a repeated
  status request cancelled the download. Either made all overlapping batches `Unresolved`, in 2 of 15 test runs under CPU contention.
- If the range contains the batch, the server that called it expired is treated as faulty.

A busy bank thus uses f + 1 validators for an expiry, [unless it has fewer](bugs/busy-feed-prevents-expiry.md).

## Reversed chains

An independent review found that a proof is weaker than f + 1 validators in one case. After a restart with data loss, a survivor has valid certificates of the
reversed chain. Only the outbox read the [restart records](restart-record.md), so any other client accepted that survivor's statements and expiries.

A statement, a range proof and an expiry now first ask the validators for the records, at most every 5 s. The range's certificate must descend from the restart
block, which takes one more request on a network that has restarted. [Reversed certificates](reversed-certificates.md) extends this to every result.

## Checks

`crates/saltmarsh/tests/cli/proven_reads.rs` compares each statement with the one that a validator computes without proofs.
Its ranges start and end around transfers, the checkpoint and the upgrade, and a proxy forges the unproven route.
