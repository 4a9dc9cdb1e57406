# An independent checker

## Problem

The history check of `saltmarsh-bench` uses the product's encodings, proof verifier and SDK, and knows
the fault schedule. It cannot reveal a bug that both sides share, or judge faults injected from outside.
`saltmarsh-witness` was therefore written from `docs/` and observed responses, without reading the
product's Rust sources.

## Decisions

The rejected options were estimated, not built. Estimates are for 75 minutes at 10,000 transfers/s.

| Question | Rejected | Chosen |
|---|---|---|
| When to verify proofs | In `check`: 20 proofs/s of 68 KB are 6 GB. | In `record`, which stores the proven block digests. `check` compares them with the ledger. |
| How to compare feeds and balances | Keeping 45 million transfers in memory. | Register each read first, and answer it during one replay. A feed page is stored as a digest. |
| How to judge liveness | Requiring the fault schedule. | Find a connected voting quorum in the status responses. That is blind while all validators recover, so heal times are an optional input. |

## Results

All runs shared one oversubscribed 32-core machine, so their latencies mean nothing. None had a real
power loss or partition.

| Run | Result |
|---|---|
| 151 validators, 10,000 transfers/s for 35 s, all killed, 10 disks wiped | Passed. The recorder used 0.4 cores and 200 MB; the record had 7.4 MB, the ledger 13.8 MB, and `check` took 1.8 s. |
| 13 validators, of which one equivocates, one censors and one proposes invalid blocks; all honest ones killed | Passed. |
| 7 validators, three runs of 90 s of overlapping kills, pauses, wipes, rollbacks and 10 to 15 rotations | No wrong answer. Two runs violated P5, as below. |
| `tools/check_guarantees.sh 2 7 10000` | Timed out in its last round, for the same reason. |
| Three more overlapping runs, in which two validators never rotate | Passed, with 14 to 18 epoch changes. |
| 4 validators, 2 million accounts, 10,000 transfers/s for 240 s, one disk wiped near the end | Passed; `check` took 4 s. The recorder grew from 66 to 132 MB, by 4 MB in the last 32 s. |

**An empty disk did not rejoin once every running peer had rotated its keys.** It knew only the
transport keys of genesis, and refused every handshake. The procedure for a replaced disk did not mention
`transition_chain_file`, which resolves it. With four validators: rotate 0 to 2, then wipe 3.
The [peer cache](peer-cache.md) fixed it.

## Gaps in the documents

- A wrong guess: `/v1/transitions/{epoch}` was decoded as the specification's `Transition`, so the first
  run rejected every answer after a rotation. The route returns the whole next set, not deltas.
- The binary form of `/v1/blocks/{height}` was unspecified, and was inferred from a response.
- `catch-up.md` named `/readyz`, which does not exist.
- `api.md` listed `batch_not_yet_valid` as not retryable, although the same batch succeeds later.

## Protocol version 3

The model gained the authority's proposals, issuance, suspensions and guard policies, and the recorder binary feed pages and an overloading
participant, again from the documents alone. They agreed with the validators in the first run ([all runs](fault-campaigns.md#release-030)).
The documents omitted what an authority key signs, and said that a validator with a wrong clock still accepts batches.

**`authority submit` trusted one validator.** The second of two concurrent submissions took 120 s, which led to reading that command.
It asked one validator which batch had executed the proposal, and verified only that batch's content. Two suspensions of one
participant have equal content, so a faulty validator could name the first, and the command reported the second as settled without sending it.
It now needs f + 1 validators. A proof cannot replace them, because no receipt contains the proposal's digest.

**The replaced fork check of `check_operations.sh` was weaker in two ways.** With a shorter chain, it accepted any evidence file without an exit
code or a digest. That file then excused every later exit of its validator. Both cases now require code 76 and matching digests on all
four validators. A fork by rolled-back WALs, which the script no longer causes, is tested by
`intact_validator_stops_with_evidence_when_it_meets_a_forked_chain`.

## The peak load

`tools/check_peak_faults.sh` adds singly signed transfers, a follower, API sessions, partitions, and two banks that use the `saltmarsh` program.
One run of the dev profile on 32 cores, with its data in memory, executed 24,846 singly signed transfers per second for 75 s, and every promise held.
At load averages of 100 to 200, it reached 5,000 to 11,000.

- The banks' payments are identified by their amounts, so the check does not rely on the product's derived references.
- The first recorder queued its signatures without a bound. On a busy machine it sent expired batches, so it now skips what it cannot sign in time.
- The first script repeated the payments while the follower still backfilled. The outbox correctly refused them, so the script now waits.
- The checker took `height_not_reached` for a wrong answer to a submission. It is right if the batch is in a block that the server has not published yet.
- Variants with other faults found [a follower's decreasing height](bugs/follower-serves-a-lower-height.md) and [a stall](bugs/read-budget-prolongs-a-stall.md). The fixed sequence alone missed the first.
