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

## Details of release 0.5.0

These add to [the manual](../docs/developers/benchmarking.md).

### Targets

`benchmarks/run_target.py NAME` runs the one-machine set-up of a performance target, and prints one line of figures last.
Each run has new validator keys, and therefore a new leader schedule. Further arguments go to `run`.

```sh
benchmarks/run_target.py S1 --set phase.1.duration_s=10
benchmarks/run_target.py O1-singles --capacity 20000 --output-directory results
```

| Name | Set-up; links have 1 Gbit/s unless stated |
|---|---|
| `S1` | `instant_payments`, 16 validators |
| `S2`, `S3`, `S4`, `S6`, `R2` | `peak_singles`, `peak_mix`, `bulk`, `peak_outage` and `peak_reads`, 13 validators. `S7` and `S7-bulk` are `S2` and `S4`, read for their CPU time. |
| `H1` | `held_payments`, 13 validators |
| `S5`, `S5-bulk` | 40,000 single transfers/s, and 750,000 in batches, 7 validators |
| `S8`, `S8-50ms`, `S9` | `reference` with 151 validators; at a 50 ms interval; with 7 validators, 100 million accounts and a wiped disk |
| `S10` | `signed_singles`: 4 validators on loopback, which share 22 cores with the generator |
| `O1`, `O1-100`, `O2`, `O2-8` | `overload` at twice `--capacity`, 13 validators, on 1,000, 100, 20 and 8 Mbit/s. Only `O1` has the profile. The suffix `-singles` sends single transfers. `O3` is `O1-singles`, and `O4` is `O1`. |
| `R4` | `S2` with two [followers](../docs/operators/followers.md), one of which is down for 30 s |
| `O4-contention`, `O6` | 13 validators: `reference` with 10 s of busy loops; 12,500 single transfers/s with four Byzantine validators |
| `O5`, `O5-attack`, `O7`, `O7-partition` | `byzantine`, `attack`, `next_leaders` and `partition_restart`, 151 validators |

A run is **void** if its figures show the limits of the benchmark and not those of the validators. The report's `void_reasons` then names
the causes: an overloaded emulator, a generator delay with a p99 above 50 ms, or participants that shared clients. The exit code does not depend on them.

`benchmarks/soak.py --output-directory results --wan --set links.validator_mbit_s=1000` runs the load of `S2` for ten minutes on four validators, with frequent
checkpoints, pruning and one archive. It fails if memory, local disk use or latency grows, or RSS exceeds 2 GB. It needs 30 GB of disk.

### Workloads

`reference.toml` has exactly the required fields. Unknown fields are errors.

| Field | Meaning |
|---|---|
| `seed` | Determines the traffic and `random:N` |
| `network.validators`, `accounts`, `participants`, `initial_balance` | Genesis. More than 25 million accounts also raise `max_accounts`. |
| `network.profile` | Optional: [`high-throughput`](../docs/operators/governance.md#the-high-throughput-profile). It selects protocol version 5, with 32,000 transfers per block. Explicit parameters override it. |
| `network.block_interval_ms`, `batch_ttl_ms`, `checkpoint_interval_blocks` | Protocol parameters; by default 400, 60,000 and 1,024 |
| `network.view_timeout_ms`, `term_duration_ms`, `protocol_version` | See the [protocol](../docs/developers/protocol.md); by default 600, 60,000 and the latest version |
| `network.max_block_transfers`, `max_payload_bytes_per_s` | The limits of blocks; by default those of the profile, or the protocol's defaults |
| `network.verify_cost_us` | Pads each Falcon verification in a validator to this CPU time |
| `network.empty_history_blocks`, `history_blocks` | Starts on a generated chain of this many empty blocks, then full ones |
| `traffic.participant_zipf`, `account_zipf`, `ingress_zipf` | Zipf exponents; 0 is uniform. Payers are drawn from the signer's accounts, payees from all. Validator 0 is the busiest ingress. |
| `traffic.sdk_selects_ingress` | If true, clients select their validators, as in applications, and `ingress_zipf` selects only regions and the validators for reads and duplicates. By default each batch also names its ingress validator, which costs a request and often a connection. |
| `traffic.batch_size`, `amount` | `{ min, mean, max }` of a clamped log-normal distribution |
| `traffic.duplicate_ratio` | Share of batches also submitted to a second validator |
| `traffic.overdraft_ratio` | Share of transfers that exceed the total supply |
| `traffic.reference_ratio` | Share of transfers with a 16-byte reference; by default 1 |
| `traffic.hold_ratio` | Share of those that are holds, which expire after 2 s; by default 0 |
| `traffic.resolve_holds` | Payees find those holds in their feeds, accept 95% and reject the rest, within 5 s. It needs a feed consumer per participant. The report's `holds.latency_ms` ends when both banks have the proven outcome. |
| `traffic.invalid_signature_ratio` | Extra batches with a well-formed invalid signature, per valid batch |
| `traffic.proofs_per_s` | Proofs of random acknowledged transfers |
| `traffic.feed_consumers` | Consumers that each follow one participant's feed; by default 0. A participant's first consumer uses its SDK client, and each further one has its own. The report's `feed_latency_ms` runs from a block's timestamp to the arrival of its entries. |
| `traffic.reads_per_s` | 50% balances, 40% batch statuses, 5% headers, 5% total supply |
| `traffic.verify_acknowledgements` | Includes the SDK's proof verification in the latency; by default true |
| `traffic.drain_timeout_s` | How long clients wait after the last phase; by default 70 |
| `[[phase]]` `duration_s`, `transfers_per_s` | Open-loop Poisson arrivals of batches. The phases form the **load period**. |
| `[[fault]]` `at_s`, `duration_s` | Without `duration_s`, the fault lasts until the drain timeout. Faults may overlap. |
| `fault.validators` | `"3,7,10-20"`, `"random:N"`, `"all"`, or `"next_leaders:N"`, which selects those that public information makes most likely to lead: the current leader, then those of the rotation that follows consecutive failures. It starts when the first block after `at_s` that does not end its term is final, or else after 3 s. |
| `fault.include_leader` | If true, the fault and all others with its `at_s` start like `next_leaders`. Unless the leader is selected anyway, it exchanges roles with the first of `validators`, in these and all later faults. The number of faulty validators stays the same. |
| `[[follower]]` `sources`, `outage_s` | A follower of those validators, killed and started at the two optional times. The report has its `lag_ms` behind the first validator, and its `catch_up_ms`. Only `run` starts it. |
| `[[contention]]` `at_s`, `duration_s`, `thread_count` | Busy loops on every host of validators |
| `fault.participants` | For `censor`: the participants whose batches are dropped, such as `"20-29"`; by default all |
| `[links]` | The [emulated WAN](../docs/developers/benchmarking.md#emulated-wan) |
| `[node]` | Merged into every validator's configuration file, as in `--set node.log.level=debug` |

Each participant submits through its own SDK client, with its own access token. With links, the
signer of a batch is drawn so that nearly every participant stays in one region and both Zipf
distributions are unchanged. Each region has a generator process. On several machines too, a
participant has one client, in the generator of its first ingress validator. Participants share clients, which makes
the run void, if the connections of one process would exceed 120,000 or `ulimit -Hn`: eight per client, and without
`sdk_selects_ingress` one per batch of the last 10 s. Reads and proof requests have one client per region.

| `fault.kind` | Effect |
|---|---|
| `kill`, `pause` | SIGKILL, then a restart; SIGSTOP, then SIGCONT |
| `partition` | The kernel silently drops TCP segments between the listed validators and the rest, through TTL options on their own IPv4 sockets. Clients reach both sides. |
| `wipe_disk` | `kill`, with an empty data directory at the restart |
| `rollback_disk` | `kill`, with the data of 10 s earlier, or of time 0. The validator is paused during that copy; with `next_leaders`, each validator is. |
| `old_disk` | Down from `at_s = 0`, without the last `disk_age_blocks` of the generated chain |
| `byzantine` | One `behavior` from the next table. None of this code is in the production binary. |

Byzantine validators cooperate. They always suspect an honest leader, never suspect or nullify one of their own,
and cancel no shard subscription. Each advertises a round trip of 1 ms, so that honest validators abstain from the
[lottery](../docs/developers/protocol.md#leaders-and-time) instead of it. Those with `slow_leader` advertise the longest delay (L7), and the others none.

Terms are long, so in many runs no faulty validator leads. `include_leader` prevents that, on several machines too:

```sh
# The leader is one of the seven with slow_leader.
target/release/saltmarsh-bench run benchmarks/workloads/byzantine.toml --wan --output-directory results \
  --set fault.2.include_leader=true
# 64 busy loops compete for the CPU for 10 s. Read the recovery from the report's timeline.
target/release/saltmarsh-bench run benchmarks/workloads/byzantine.toml --wan --output-directory results \
  --set 'contention=[{at_s=40,duration_s=10,thread_count=64}]'
```

| `fault.behavior` | The validator |
|---|---|
| `junk_signatures` | invalidates its own votes, and sends each peer 200 invalid votes and 10 invalid certificates per second |
| `equivocate` | signs a conflicting version of each proposal and vote; half of its peers get that one first. It proposes as late as `slow_leader`. |
| `silent_leader` | votes, and enters even the lottery after its own term, but never proposes |
| `slow_leader` | sends each block to arrive 20 to 30 ms before a majority would suspect it. It stays just within the service rule: it builds the block 100 ms earlier, and waits less than T / 2 after leaving a backlog. |
| `withhold_votes` | sends votes and repair responses only to Byzantine validators, and proposals only to them and to the most distant validators that complete a quorum |
| `invalid_block` | proposes a bad codeword, batch signature or outcome, depending on the view, as late as `slow_leader` |
| `censor` | drops the batches of `participants`, whether a client or a peer sent them; it otherwise leads like an honest validator |
| `withhold_shards` | proposes to the same bare quorum as `withhold_votes`, and votes, but sends no honest validator its shard of any block. With f such validators, decoding takes the shard of every honest recipient. |
| `oversized_block` | pads valid blocks to its whole payload window (L6) with overdrafts of participant 0. It proposes when the previous block is complete, or after the interval with two blocks in flight. |
| `byte_flood` | withholds like `withhold_votes`, and sends the leader and two other honest validators obsolete votes with shards, executed batches and unsolicited sync responses, as fast as TCP takes them. None of that is an offense. |
| `pulsed_flood` | acts like `byte_flood`, but changes the two other targets every 2.15 s, and sends the leader false offers of large batches |
| `request_flood` | sends each peer 200 repair requests, 10 batches to relay and 1,080 false offers per second, and requests the whole chain again after each sync response |

### The record

Clients record each result and each failed attempt. After the load they download the ledger, and
read its last header and up to 4,096 balances from the validators. The checker derives the traffic
from the seed again and replays it on its own ledger model. A validator is honest unless a
`byzantine` fault selected it.

### Report

| Figure | Definition |
|---|---|
| `ack_latency_ms` | From a batch's **scheduled** submission to its acknowledgement, with the SDK's default retries. Percentiles are over transfers. An unacknowledged one counts with the time until its client gave up. |
| `small_participant_ack_latency_ms` | The same, for the least active quarter of the participants |
| `ack_stages_ms` | `ack_latency_ms` in three parts: `submission_to_proposal` until the header's timestamp, `proposal_to_finality` at the validator that acknowledged, and `finality_to_ack` until the client has verified the proof. `tail_mean` is the mean over the slowest 1% of the transfers. |
| `void_reasons` | Why the run is [void](#targets); empty if it is valid |
| `phases[].offered_per_s`, `goodput_per_s` | Transfers that were scheduled, and that were acknowledged, during the phase. Its other figures are over the batches that were scheduled in it. |
| `phases[].attempts_per_batch`, `max_attempts_per_batch_and_s` | The mean number of a batch's requests, with retries and hedging; the maximum per started second of a batch's latency |
| `phases[].refused_batch_count`, `refusal_latency_ms` | Batches with a retryable refusal; from their scheduled time to the first one |
| `recoveries[].backlog_ms`, `normal_latency_ms` | From the end of a fault, a contention, or a later phase with a higher rate than the next: until every earlier batch had a result; until the first of three normal seconds, or `null`. The p99 of the batches scheduled in a normal second is at most 20% above `baseline_p99_ms`, that before the first disturbance. |
| `cpu_us_per_transfer` | CPU time per final transfer, votes included, of the longest `leader`, and of the validators that never led and acknowledged the fewest (`non_leader`) and the most batches (`ingress`). `threads` has the time `computing` and `waiting` for a core, by thread name; `exited` is that of threads that ended. `generators` is per submitted transfer. |
| `cpu_us_per_transfer.ingress_us_per_batch` | The API and relay threads of `ingress`, per batch that it acknowledged. It is an upper bound, because it includes reads, proofs and refusals. |
| `machines` | The `busy_share` and `steal_share` of all cores, over the hosts and generators; the smallest `mtu_bytes` of a route to a peer |
| `client_count` | SDK clients that submitted batches |
| `generator_delay_ms` | The part of `ack_latency_ms` before the first request. If it is large, the generator's threads lacked cores or were busy with the SDK's work for other batches. |
| `transfers_per_s`, `blocks_per_s` | Acknowledged or finalized during the load period |
| `refusal_count`, `honest_refusal_count` | Submission attempts answered with a retryable error, by any validator and by honest ones; `failed_attempts` has all errors |
| `finality_latency_ms` | From the header's timestamp to local finalization: the median over honest validators of each one's percentile |
| `max_finality_gap_ms` | The longest part of the load period without a new final block |
| `faults[].resume_ms`, `rejoin_ms` | From the end of the fault to the next final block, and until every affected validator has voted for a new block that became final; `null` if that did not happen |
| `faults[].ack_p99_ms` | Over the transfers scheduled from the fault's start until the rejoin |
| `faults[].action_count` | Messages and batches that a Byzantine behavior sent, altered or dropped |
| `per_validator` | Median and maximum over honest validators, for the load period, summed over restarts. CPU, memory and disk come from the operating system. The rest comes from the [metrics](../docs/reference/api.md); sent bytes are counted at the socket, and `sent_mbit_s` is their mean rate. With links, `sent_packets_per_block` counts peer packets of one MTU, with TCP acknowledgements and retransmissions. |
| `leadership.failed_term_count` | Terms that failed during the load period, by the final headers |
| `leadership.demoted_validators`, `honest_demoted_count`, `unaffected_demoted_count` | The leaders of those terms, who suffer no other penalty; how many of them are honest; how many had no fault of any kind |
| `leadership.term_end_causes`, `honest_term_end_causes` | The honest validators' votes to end a term, by the cause in their logs; those against an honest leader |
| `leadership.max_leader_time_share`, `byzantine_leader_time_share` | The share of the load period that one validator led at most, and that the Byzantine ones led together. A term counts from its first final block to the next term's, or to its own last one if a failure follows. |
| `timeline` | Per second of acknowledgement time |

`benchmarks/tabulate_time.py results` shows [where the time went](where-the-time-goes.md): each stage of a request, when half, 90% and all
validators had a block, and what the busiest and the last ones did meanwhile.

### The block path alone

To measure validators above the rate that clients can offer, this benchmark fills the leader's mempool directly.
It starts four validator processes, and each prints its CPU time per transfer, by thread. It checks no history.

```sh
cargo bench -p saltmarsh-bench --bench block_path -- --batch-size 40 --transfers-per-s 750000
```

### Several machines

- Validator i runs on host i modulo the number of hosts, on ports `--base-port` + 2i and the next.
  APIs on other addresses than loopback use TLS and an access token.
- `network/` holds every secret key, so use it for benchmarks only. Each run starts from genesis.
  `--workload FILE` and `--set` reuse it for another workload with the same `[network]` table; pass
  the same values to every command.
- `host` ends `--linger-s` (default 30) after the load period, or on SIGTERM. The `load` commands
  must have ended by then, or `check` refuses the record.
- With `history_blocks`, each host generates the same chain before `START`.
