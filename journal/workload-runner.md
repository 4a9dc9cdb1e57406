# Workload runner

Every figure is from one run with 151 validators on a shared 32-core machine.

## Partitions without privileges

A partition must lose traffic silently, work without root, and split validators that share a host
address. Only the last option was built.

| Option | Drawback |
|---|---|
| Drop messages in a hook | Connections stay open, so silence detection and reconnection go untested |
| TCP proxies | They add a hop to every message of the run |
| Firewall rules or a network namespace | They need privileges, and several machines need another mechanism |
| Socket filters on source addresses | Each validator needs its own address |
| `IP_TTL` and `IP_MINTTL` on the dialer's socket | IPv4 only; the benchmark binary must define `connect` |

## History size

Storing each batch and proof of the reference workload would take about 105 MB (calculated). Traffic
is a function of the seed, so a history stores sequence numbers and one hash per block, and the load
generator records what each proof proves. The result is 1.1 MB for the clients and 0.4 MB for the
validators. The runner uses about 0.25 cores during that workload.

## A flood that tested little

The first `request_flood` sent 100 sync requests per second to each peer. A small test then found
that a flooder never led a view. Honest validators suspended it at once, and its own state machine
suspended them for answering repair requests that it had not made. The flooder now keeps one sync
request outstanding and discards the responses, so nobody suspends it.

| `byzantine.toml` | Suspensions of flooders by honest validators | Sent per block | Acknowledgement p99 |
|---|---|---|---|
| Open-loop flood, 120 s | 5,310 | 1.02 MB | 2.6 s |
| Closed-loop flood, 50 s | 0 | 1.85 MB | 3.0 s |

The runs are also of different commits. Counting a behavior's actions does not show that it had an
effect, so the tests also assert the honest validators' reactions.

## A failure that came from the scheduler

The first `partition_restart.toml` run failed check 6: finality resumed after 10.2 s, a third of the
transfers went unanswered, and the generator was up to 16 s late. The first guess, from a late
generator in the baseline's outage run, was a blocked history write, but that had already moved to its
own thread. The cause was Linux's `sched_autogroup`: it gives each session an equal CPU share whatever
the `nice` values, so all 152 processes together competed as one with each other session. With a
larger share, and a few commits later, finality resumed after 1.1 s. `generator_delay_ms` in the
report shows when a run lacked CPU time.

## Incomplete records

With a host's history missing, the check treated its validators as down, saw no quorum, and passed a
stall of 27 s with a warning. With the hosts stopped before the ledger was downloaded, it reported the
missing blocks as lost transfers. Both are now errors without a report. A failed download is recorded
explicitly, because a ledger that is merely shorter than the acknowledgements is a real violation.

## Who acknowledged a batch

The monotonicity check once reported height 123 after 125 from one validator. The runner credited an
acknowledgement to the sender of the last 2xx response. While the SDK verifies one, another validator's
long poll can end with `pending`. With 25 of 76 validators paused for 30 s, 150 acknowledgements went to such
a validator, for example height 51 to one that had answered with 47; with 11 of 31, two did. No read fell
into those gaps, and no validator's height decreased. The runner now credits the first validator whose
response states the execution.
