# Steps of the wall clock

A quorum whose clocks stepped 8 hours ahead for 2 s left block time 8 hours ahead, because block time
never decreases. Every batch then expired, and every validator reported `ready`.

| Option | Result |
|---|---|
| Limit the advance of block time per block, as a validity rule | Not built. It changes the protocol, and block time would need many blocks to catch up after an outage. |
| Never follow a step in a running process | Not built. A correction would need a restart of every validator. |
| Follow a step when the peers' clocks agree | Not built. In the failure above they do agree, because they share a time source. |
| Follow a step once it has lasted | Chosen. It is local, and a restart applies a correction at once. |

Following a wrong step forward costs its whole size, while waiting for a right one costs only the wait.
The wait therefore grows with the step: 1/120 of it, from 30 s to 10 minutes. A step that outlasts the
wait, or a quorum that starts during one, still moves block time; readiness then reports `clock_skew`.

Readiness uses an offset that a majority of the measured peers, and more than f of them, reach. A plain
median of the connected peers would let f of them fail an honest validator's readiness during an outage.
Block time counts as lagging only after 5 s of old blocks, because the first block after a stall is old too.

`crates/saltmarsh/tests/clocks.rs` runs these cases with four processes under libfaketime.

A step was first measured against `CLOCK_MONOTONIC`, which stops during a suspend. Resumed validators
therefore certified old timestamps until the wait ended. It is now measured against `CLOCK_BOOTTIME`.
