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

## Details of release 0.5.0

These add to [the manual](../docs/developers/protocol.md).

### L5 Timestamps

- **L5 Timestamps.** Leaders use their clock or a later attested time (N2), lowered to what a quorum accepts, and at least the
  parent's. Since protocol version 4, wrong clocks do not lower it below the time that the leader and its peers attest to a voter.
  That quorum excludes validators that are not live and, for up to 4/5 of `max_clock_skew_ms`, those whose votes are overdue.
  After six failed terms, even terms use the parent's. A validator whose clock is ahead of what a quorum accepts also admits batches by that lower time,
  and one whose clock is behind by the attested time.

### Clock

Run NTP. Block time follows the leaders' clocks and never decreases, so a validator guards against steps:

| Change of the wall clock | The validator follows it |
|---|---|
| Slewing, a step of up to 1 s, or a suspend that `CLOCK_BOOTTIME` counts | At once |
| A larger step | Once it has lasted 1/120 of its size, at least 30 s and at most 10 minutes |
| Any change before a start | At once. To apply a correction without waiting, restart the validator. |

Meanwhile it continues from `CLOCK_BOOTTIME`, logs a warning and exports `clock_step_seconds`.
A validator whose clock is behind votes and proposes by the time that [enough peers attest](../docs/developers/protocol.md).
Peers measure each other's wall clocks; a wrong one fails [readiness](../docs/reference/api.md#health) and raises an
[alert](../docs/operators/monitoring.md#alerts-and-dashboard).
