# Protocol versions and parameters per epoch

## Problem

Parameters were in the genesis and every format shared one version byte, so a network could change
neither its block interval nor its protocol.

## Where the version lives

The validator set holds it, because a transition chain already authenticates each set. A version 1 set
must keep its bytes, so it has no parameters of its own. Two options: pass the genesis to every reader
of a parameter, or attach the genesis values where a set enters a chain, a store or a ledger. The first
puts a second argument on every call in consensus; the second was chosen. Its cost is that a version 1
set decoded alone has the defaults, which the CLI corrects with `--genesis`.

The version is an open number. With an enumeration, a build could not decode the change that retires
it, and would treat a final block as invalid instead of stopping with a message.

`batch_ttl_ms` and `max_clock_skew_ms` stay fixed. Raising the first would make IDs valid again after
they left the deduplication window, and after clients were told that they had expired.

## Checkpoints at a short block interval

At 50 ms, 1,024 blocks give 1,688 certificates of 68 KB a day: 114 MB, against a budget of 15 MB.

| Option | Result |
|---|---|
| Scale the number of blocks with `block_interval_ms` | Rejected. An idle leader waits 400 ms anyway, so balance proofs would be 55 minutes old, and storage numbers its certificates by one fixed interval. |
| A period in time only | Rejected. Version 1 and every test network need exact heights. |
| Keep the grid of heights, and skip those that come too early | Chosen. One rule covers both versions, with minimums of 0 in version 1. |

The minimum is 63/64 of the nominal 409.6 s. With 15/16, a block rate that meets the minimum exactly
stores 15.2 MB a day; with 1, jitter at 400 ms would skip every other height. Account index files still
cover 1,024 blocks each, because their postings hold a 10-bit block offset.

## Leader state in storage

Header slots have a fixed size, and the leader state has up to 2,355 bytes. A slot of the largest size
costs 4.6 GB a day at 50 ms. Version 2 instead has a second slot of 40 bytes, which holds a short state
or points into an overflow file. The first attempt did not sync the directory after it created that
file; the storage fault tests lost a header at once.

## Updates that share an epoch

Fifty validators could end 10,500 epochs a day.

| Option | Result |
|---|---|
| One update epoch per interval | A faulty leader fills each one with faulty updates only. |
| Pending updates in the ledger state | Nobody can block them, but the next set no longer follows from a block and the current set, which catch-up and every checker rely on. |
| One shared epoch per interval, and each validator's own after n intervals | Chosen. At n = 151, 50 validators end at most about 280 epochs a day (calculated). |

## Version 4

It has four rules, each for one defect: [concurrent proposals](bugs/second-proposal-repeats-issuance.md), [a replaced authority](bugs/proposal-after-set-keys.md), [a pending replacement](bugs/scheme-change-reinstates-retired-keys.md)
and [expired proposals](bugs/authority-submit-misses-the-result.md). No format of a set, header or proof changed. The program, the Python SDK and
`verify_proof.py` of release 0.3.0 paid, read and verified on a version 4 network. That release cannot audit it or propose changes to it.

The directory's version rose with it, so a validator cannot return to 0.3.0 after its first start. In the scenario `rolling` of `tools/check_upgrade.sh`, seven validators
were replaced in turn and then changed the version, at 2,000 transfers/s on a shared machine. The longest gap in finality was 501 ms.

The version is part of the network ID, which determines the leaders, so a version 4 genesis would change the seed of every simulation. The simulator
keeps its version 3 genesis, and reaches version 4 by a protocol change; consensus is the same in both. One run with the other genesis showed how much the
scenarios depend on that order: two attacks had too little effect, three expected failures did not occur, and `censor-largest` had a p99 of 1,859 ms against its bound of 1,500.
