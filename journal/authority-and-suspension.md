# Authority by quorum, and suspension

## Problem

One key could issue any amount, empty any account and replace any participant's key, and nobody could replace it.
Nothing stopped a stolen participant key: it could even overwrite the authority's rotation later in the same block.

## Decisions

The rejected options were examined on paper, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What approvals sign | Content, revision, expiry and a nonce | The batch: its ID is valid for 60 s, and offline approvals take hours. |
| Replay | A record of executed digests until they expire | A sequence number: an urgent suspension would invalidate every pending proposal, and a submitter could not tell whose proposal used the number. |
| Where approvals are | Before the content, outside the batch digest | A new operation: the feed, statements and proofs would need a second kind of issuance. |
| Encoding of one key | The key itself | A new genesis and snapshot version, which needs two code paths to keep old hashes. |
| Replacement by validators | A field of the membership proposal, applied last in its block | A proposal bound to the authority's revision, which a stolen quorum can increment at will. |
| The offline key's signer | Its own number, 2^31 + N | The participant's: a stolen key could take the suspension's batch ID and use up its fair share. |
| Queued batches of a suspended participant | Valid, with a final rejection | Invalid: no proof of the rejection, and they could execute after a quick resumption. |

## What was wrong at first

- A separate fair share was not enough: below two blocks of backlog, selection is by arrival, so full batches of the stolen key
  would precede the suspension. Leaders now take one suspension per active participant first.
- A guard policy set by an earlier single key would have rejected every approved issuance, because a proposal has no guard.
  Approved batches are now exempt.

## A procedure check that hung

`tools/check_operations.sh` hung in 5 of 8 parallel runs. We suspected that validator 3 missed the fork. In fact the three rolled-back
validators had the shorter chain, downloaded validator 3's finalization and exited first, and the script waited for the wrong process.
The written procedure had no step to restart them. With their chain made longer, 3 of 8 runs failed instead, because two of them found
their own forgotten votes (R7) and exited with code 78. Both reactions are correct. The check now forks by a restart with data loss, once
with each chain longer. It passed 22 of 22 runs, 11 of them with three or four networks on two cores, in 68 to 107 s.

## Open

- The priority of a suspension is not a validity rule. A faulty leader can delay it as long as the service rule tolerates. No rule of
  validity can help, because a block cannot show which batches its leader had received.
- The simulator generates no proposals or suspensions, and the witness replays no operation.
- After a proposal expires, `authority submit` cannot confirm that it did not execute, and says so.
- The feed lists no operations, so a review after a theft must query each participant.
- New authority and offline keys have no proof of possession. A wrong key loses no funds: the validators can replace the authority, and
  the authority an offline key.
- A whole-batch proof of an approved action shows its content, but not which keys approved it. The block has that.

## Open findings of an independent review

- The ledger accepts a threshold of 1 with several keys. The CLI prints a warning.
