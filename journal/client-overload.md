# Requests of many clients under overload

This is the client of release 0.2.0, measured with the benchmark of commit aac3101.
[The dispatcher](client-dispatch.md) replaces it.

## Problem

`single_transfers` collapsed ([runs](single-transfers.md)), and the client multiplied the load in four ways:

- It sent up to four copies until it had learned the payload rate. That rate is low while a leader's blocks are still
  growing, and again once validators are overloaded.
- Each client could send 500 hedges and 10,000 failovers at once, and 50 more of each per second. There were 236 clients.
- A refused batch was sent again every 400 ms, so the rate of retries grew with the backlog.
- If a certificate took more than about 70 ms, the client downloaded it from every validator that had acknowledged a batch of that block.

The first three show in the generators' histories. The fourth was found by reading the code.

## Design

A fixed budget per client cannot bound a sum over clients. So the budgets are earned and decay in 5 s toward 24 tokens, which makes their sum
proportional to the network's recent throughput. Only a prompt batch earns copies. Faulty ingress validators delay
few batches by more than a second, and an overload delays most. This replaces the rule that counted timeouts of
hedges, which needed 20 of them and so rarely applied to a small client.

Retries after a second refusal draw on the budget for hedges, and back off without it. A timer that
fires late extends the acceptance timeout, because a client that lacks CPU time would take every validator for silent. The block
rate is measured over 600 ms instead of 2 s. The gains of these last two were not measured apart.

`tests/client/overload.rs` has four clients with 40 batches/s each for 6 s, in virtual time:

| Requests per batch | Before | After |
|---|---|---|
| No block is produced | 5.96 | 1.41 |
| Every validator refuses | 24.95 | 3.88 |

## Under attack

`failover_benchmark` with `--placement nearest`, as in [ingress redundancy](ingress-redundancy.md). "Over" is the share above the target.

| Interval | Fault | Variant | p99, ms | Over |
|---|---|---|---|---|
| 400 | Drop | Before (five runs) | 721 to 746 | 0.26 to 0.40% |
| 400 | Drop | One failover token per batch (four runs) | 733 to 750 | 0.34 to 0.90% |
| 400 | Drop | **One per copy** (nine runs) | 728 to 745 | 0.22 to 0.52% |
| 400; 50 | Withheld certificates | Sources after the fifth 100 ms apart | 1,303; 973 | 1.7%; 1.9% |
| 400; 50 | Withheld certificates | **After the ninth, except backups** | 919; 673 | 0.46%; 0.68% |
| 400 | Withheld acknowledgements; `overloaded`; silent | | 911; 826; 857 | 0.60%; 0.17%; 0.18% |
| 50 | Drop | | 397 | 0.05% |

The last four rows are one run each, with one failover token per batch. A busy client hears of a block from a dozen
validators of its own region before it hears from an honest backup, which is why the first limit on downloads failed.

## Late certificates

At 50 ms blocks, verification adds about 60 ms to the p99 of `reference`. In one run (p99 421 ms), a validator finalized a block 11 to 26 ms after the first
one of its region at the median, and 68 to 96 ms at the p99. Only one near validator attaches the certificate, so an earlier
acknowledgement waits for it, or for a download after 30 ms. That matches the size of the delay, but is not shown to be its cause.
Nothing was changed.
