# One incarnation per client

## Problem

After a restart with data loss, both chains have one network ID and valid certificates, and they reuse heights, cursors and account numbers.
A client survived that change, and each of its caches had to notice it: the certificates, the expiry ranges, the feed's continuity and the holds' pages did.
The owners, the block time, `min_height` and the transitions did not. Three readers also skipped the [age check](reversed-certificates.md). Every review found another case.

## Decision

1. **All accepted blocks are on one chain.** `accept_finalization` is the only way in, for heights and times too. Everything that the client caches is then valid while its tip is.
2. **A replaced tip ends the client.** Every call fails with `ChainReplaced`. The client keeps the records of its own chain, so it tags no old position with the new incarnation.
3. **Every response names its incarnation.** An unknown one makes the client verify that server's records on the open connection, at most once per second. An earlier one is refused.
   Without a recent block, the client asks the other validators before it adopts a record, because [retired keys can sign one](bugs/retired-keys-record-disables-client.md).
4. **An old certificate needs a recent one from its sender.** A restart block is over `batch_ttl_ms` later than every block that it reverses, so two blocks within that time are on one chain.
   A longer gap needs one block proof. If the header is pruned or archived, current records replace it.
5. **Otherwise, only a chain without a recent block causes a request to all validators.** Its failure is `UnconfirmedChain`, which blames no sender.

The header is unsigned. A server that hides a restart fails rule 4: its proof shows that the client's tip is reversed, or it has none.

| Option | Why it is not built |
|---|---|
| A first binding needs the headers of f + 1 validators | It costs 51 connections before the first payment with 151 validators, also on a network that has never restarted. Rule 4 covers a hidden record. |
| Fail if a record is at or below the highest height | A faulty server could show a new client the current chain without its record. The next honest response would then end that client. Views tell the chains apart. |
| Accept transitions only with a recent certificate | The proof of an address needs them before the client may read a certificate. So transitions are the one thing that a record still removes. |
| A block proof after each gap of 5 s, as feeds had | Every payment of a quiet bank would take another round trip. The cost is that a feed no longer notices disks that were restored without the procedure within `batch_ttl_ms`, unless it sees a lower height. |

Statements, range proofs, expiries, holds and the first page of a feed still ask all validators. Removing that failed `survivor_of_a_reversed_chain_proves_no_statement_range_or_expiry`,
whose survivor keeps finalizing blocks.

## Clients with fewer than f + 1 validators

Such a client cannot tell a stalled chain from a reversed one: both have only old blocks, and its servers can hide a record. It used to accept both without a time bound.
It now takes no proof from a chain that has stopped. That also bounds the answers that a reference is unpaid, which rest on a proven head.

Three cases remain, because the client has no other source:

- Balances and heights, which its validators state without a proof anyway.
- A chain that its validators show to advance, although it is old by the client's clock. That is how a clock that is ahead looks. Untrusted followers do not get this exception.
- A client that is pinned, or has `confirmation_count = 1` or `verify_proofs = false`. These are the explicit ways to trust one server.

## Costs

- On a network with a restart record, a new client asks all its validators once.
- A response has one more header, which HTTP/2 compresses to an index.
- During a stall, the first old certificate waits 1 s for a new block before the validators are asked.
- A new client reads no height while the chain is stalled and fewer than f + 1 of its 2f + 1 validators answer. A pinned one does.
- An idle client sends one request before it answers from its cache of owners.

## Not done: a payment record per incarnation

The record still removes reversed payments in place. The replacement needs a new format: the record names its incarnation and refuses other writers.
Under a later incarnation, its rows below the restart height are copied to a new file, and imports that no proof decides stay blocked instead of being deleted.
One tip anchor would remain to detect restored disks. Until then, an outbox cannot write with a client whose chain is replaced, which was the main source of mixed records.
