# Shards: f + 1 of n, sent on subscription

## Problem

With q data shards, a notarization did not imply that the block could be decoded, and an adversary used that
to stall 0.1.0 permanently. With f + 1, the honest voters' shards always suffice, but every validator then
receives three times the payload instead of 1.5 times.

## Options

151 validators on the WAN, one run each. Bytes are per validator and block.

| Design | `reference` | 50 ms blocks | 60,000 transfers/s |
|---|---|---|---|
| q shards (0.1.0, from earlier runs) | 500 KB | | saturates near 30,000/s |
| f + 1 shards to all, BBR | 698 KB | 335 KB | 783 KB; finality p50 331 ms |
| f + 1 shards to subscribers, BBR | | 293 KB | 462 KB; 288 ms |
| The same with CUBIC | 484 KB | | 484 KB; 218 ms |

The leader never sends its own shard: if it is faulty, f + 1 other honest voters exist, and if it is honest,
all honest validators get a shard.

Letting the header choose between both codes was rejected without being built. With q shards, a faulty leader
can finalize blocks that 50 honest validators cannot decode, and the next honest leader may be among them.
A subscription changes neither what is journaled nor what can be decoded, only when.

## One more source per missing shard

A first shortage used to raise the subscription from 1.2k to 1.75k voters. Simulator, 61 validators, 20 s, seeds 1 and 2; `crash` sends about 755 KB/s.

| After a shortage | `withhold-votes`, KB/s | p99, ms | `withhold-shards`, KB/s | p99, ms | 13 validators at 20 Mbit/s, seeds 0 to 3: maximum, ms |
|---|---|---|---|---|---|
| 1.75k voters | 1,279; 1,289 | 657; 730 | 1,451; 1,391 | 1,059; 975 | 1,174; 1,109; 1,132; 1,108 |
| 1.2k, without the sources that failed | 1,073; 1,080 | 646; 723 | 1,352; 1,354 | 823; 985 | 1,408; 1,143; 1,241; 1,324; two honest terms failed |
| **1.2k, and those sources too** | 1,074; 1,080 | 645; 727 | 1,505; 1,486 | 1,032; 850 | 1,081; 1,139; 1,215; 1,160 |

A source that withholds costs nothing, and one that was merely late still helps. `withhold-shards` sends twice the bytes of `crash`: its faulty
validators all subscribe, and it has 3.5 blocks/s instead of 2.7.

In five of five emulated runs of `byte_flood`, the first honest leader after a faulty one failed: its first block met the shortage, and took 740 to 950 ms. The peers that
did not sign a nullification now count as missing at once.

## Costs

- When subscribed peers withhold shards, one block per minute waits for 40 ms and a round trip.
- Sources in central regions have more subscribers than others. Completion times then hide their queues, which
  an oversized-block attack on 100 Mbit/s links exploited; see [the attack simulations](attack-simulation.md).
