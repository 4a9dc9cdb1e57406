# Monitoring with leader terms

## Problem

Monitoring assumed dense view numbers and one block per 400 ms. With views numbered term × 10,000 + index
and up to 20 blocks per second, these broke:

| Assumption | Effect | Now |
|---|---|---|
| A peer votes if its latest vote is at most 4 below the view | Every peer is absent at the start of a term, and 4 views are 200 ms | Its vote is in a view that this validator was in during the last 2 s, or in one of the last five |
| Skipped views are the difference of two blocks' views | About 10,000 per successful term | The node counts failed terms from the headers |
| The timeout alert divides by the rate of the view | It never fires | It divides by the rate of the term |
| The page covers 100 blocks | 5 s | 40 s, fetched incrementally, with several blocks per bar |
| 4 MiB of recent certificates last 25 s at n = 151 | 3 s | 16 MiB, 12 s |

These figures are calculated. A plain timeout since a peer's latest vote was rejected, because it marks
every peer as absent during a stall, when operators most need to know who is missing.

## The cause of a demotion

Headers record that a term failed, but not why: voters can have different causes, and a leader could
write any cause into its header. Each validator therefore shows the demotion from the chain beside its
own latest cause for that leader, with the term, so that a cause from another term is recognizable.

## Details of release 0.5.0

These add to [the manual](../docs/operators/monitoring.md).

### The status page

| Item | Meaning |
|---|---|
| Badge | The [readiness](../docs/reference/api.md#health) state, with its reason below it. "Quorum at risk" replaces "Ready" when more than half of the tolerated number of validators do not vote. |
| Find | Searches every reading of the query within the scope of the token: a UUID or text reference, a batch ID, and a block height. `1042` is thus both a height and a reference. A bare batch ID is searched for the authority and the first 1,000 participants; `PARTICIPANT:BATCH_ID` names any signer. For a reference with parts, enter the UUID from the results file. The page verifies no proof; `saltmarsh find` does. |
| Transfers in total | All final transfers since genesis, including rejected ones. |
| Dimmed figures | Their request fails, or they are from before a stall; each states its age. The others are current. |
| Transfers, finality, failed terms | Over the last 40 s, or 100 blocks if that is longer, since this validator started; the first two only since its latest catch-up. Transfers are receipts, including rejections and operations. A bar of several blocks shows their highest latency and mean receipts. |
| Finality latency | From the leader's timestamp to the finalization here. It includes clock error. |
| Validators | As this validator sees them, with those that do not vote first. One is voting if it is connected and voted in the last 2 s or the last four views; during a stall it must also be [live](../docs/developers/protocol.md#leaders-and-time). A recovering validator shows its stored set. Its build, protocol versions and clock are its own claims. |
