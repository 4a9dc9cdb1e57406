# Four timeout rules instead of a dozen

## Problem

L7 had grown by one exception per bug: two medians, a quorum delay after two short terms, a list of peers that omit votes, an awaited delay with
its own list of credible suspicions, and a backoff that a returning peer undid once. It had 23 fields in three types. Three cases still stopped finality for 18 to 40 s,
and 10 s of CPU contention ended three honest terms.

## The observation

Most of those rules raised T so that a slow voter would not cost the leader its term. But the validators need not know who is slow.
Once f + 1 honest validators have voted for a block, the others recover it without the leader. Otherwise f + 1 honest validators lack it, and they suspect the leader.
So a voter can simply wait until f + 1 peers suspect. T stays at 600 ms, and a silent leader is replaced as fast as before, even beside a slow disk.

## Measurements

Simulator, with f validators down. The first leader gets the slow disk. Each cell has the failed honest terms in 60 s for seeds 0 to 2, and the slowest transfer in seconds.

| Rules | 4 validators, 500 ms | 4, 1,000 ms | 7, 1,000 ms | 13, 1,000 ms |
|---|---|---|---|---|
| Release 0.4.0 | 2, 3, 2; 3.8 | 2, 3, 2; 7.4 | 2, 1, 2; 9.9 | 2, 3, 2; 10.3 |
| Median, wait and backoff (seed 0) | 20; 6.5 | | 17; 29.2 | |
| The service rule slows during a wait | 1, 3, 4; 5.4 | 11, 10, 14; 14.9 | 2, 1, 2; 9.9 | 3, 3, 2; 11.8 |
| Own lateness extends own timeouts, once | 1, 5, 1; 3.6 | 7, 3, 4; 8.9 | the same | the same |
| Twice | 1, 0, 0; 4.0 | 9, 1, 1; 9.2 | the same | the same |
| **Three times** | 0, 0, 0; 4.0 | 0, 0, 0; 7.2 | the same | the same |

With four validators, the slow one now keeps its own term, so the median transfer takes 4.0 s instead of 3.1 s.

With 13 validators, corrupted messages and 0.5% of a core for 10 s, seeds 0 to 2 lost eight honest terms without the extension. They lost three with a factor of 1, and one with a factor of 2, 3 or 5.
In that last case the leader's step was the first work after the onset, so no voter could have noticed anything.

The extension first lasted for 1 s, so one of 3 s expired before it had an effect. It now lasts for its own length and 1 s. At 0.6% of a core and 5,000 transfers/s,
which exceeds the capacity, six runs then lost four honest terms instead of ten.

Two expected failures now pass: a slow disk and a faulty validator that lead in turn, and late voters that advertise slow clocks.

## Wrong guesses and rejected options

- **The wait alone is not enough.** The service rule took the late finality for censorship, and f + 1 such suspicions ended the wait.
- **Waiting without a live quorum** made a partition look like censorship for the same reason.
- **One progress timer of 2T, and backoff from the second failure** (prototyped earlier) doubled the p99 with a silent leader, from 0.8 to 1.7 s.
- **Advertising the measured wait**, so that T follows what a quorum reports, was rejected on paper. A leader can delay a different third of the voters in each block.
- **Resetting the backoff after a full wait** was rejected on paper too. A faulty leader could then keep T low in a network that needs the raise. Lowering the count by one
  still keeps T at 600 ms through an outage, where honest leaders are the majority.

## Which other rules are needed

Each was disabled in turn, for the tests of clocks, handovers and consecutive failures. All 20 passed each time, so three rules were also measured:
`split-handover` and `consecutive-failures`, 13 validators, three seeds.

| Rule | Without it | Decision |
|---|---|---|
| After a last block, the handover timer waits until a quorum has entered the term | No figure changed by more than 1%. With 31 validators, one of two seeds lost two honest terms. | Kept |
| A late first proposal does not postpone the finalization timer | The p99 rose from 1,794 to 2,041 ms in one run, and each gap by about 0.1 s. | Kept |
| A leader that nullifies is suspected | No change | Kept: it is one condition, and names a cause that operators can look up |
| Timestamps ignore peers with overdue votes; they repeat the parent's after six failures | Not measured. Each covers for the other in the tests. | Kept |
| A deferred vote starts no wait | Not measured | Kept: it bounds what a future timestamp gains |

## Protocol version 5

The scenarios now default to version 5. The existing tests stay on version 3, because each seed was chosen for an order of the leaders, which follows from the genesis.
Under version 5, 40 of 49 such tests kept their result. Four expected failures passed, and one test met five faulty leaders. Of 58 attacks, only `censor-largest` exceeded a bound, with a p99 of 1.8 s.
Three overload tests lost honest terms, mostly to the service rule. A new test checks the bounds that hold in any order, with three orders per attack.

## Open

Votes for other blocks look like the victims of an equivocating leader. Waiting despite them would give each such leader 5 s.

The voting rules N1 to N7 were named V1 to V7, like the protocol versions. Earlier entries keep those names.

## Details of release 0.5.0

These add to [the manual](../docs/developers/leader-rules.md).

### L3 Suspicion

- **L3 Suspicion.** Suspicions are advertised immediately, until T after their cause ends:

  | Cause | Limit |
  |---|---|
  | Neither a proposal nor f + 1 votes for it | T / 4 late, plus 1% of the time, saved up to the idle interval; at index 0, 7T / 8 after q lottery entries, plus at most T / 2 while a last block completes |
  | A proposed view is not final | 5T / 4; at index 0, at the latest from the lottery's close |
  | The term has not ended | 2T and one interval after its duration |
  | The leader is not live, nullifies, equivocates or proposes an invalid block | |
  | Its latest final block is older than this validator's clock or attested time (N2), and q − 1 live peers' clocks or the time that a leader must keep (L5) | `max_clock_skew_ms`, plus a third of `batch_ttl_ms` and at least A, for a duration of A: 3T and an interval |
  | It violates the [service rule](../docs/developers/leader-rules.md#service-rule) | Lasts 4T, or the term |

### L7 Timeouts

Replacing a leader does not help against a delay that affects everyone, or that a voter causes. Four rules therefore extend the timeouts of L3.
None exceeds the largest T, which is 4 s or twice `view_timeout_ms`.

| Rule | Purpose | Definition | What faulty validators gain |
|---|---|---|---|
| Median | Most validators are slow or distant. | Each advertises its recurring step lateness of the last 3 to 6 s, or half its round trip to a quorum. T grows by twelve times what the lower median exceeds a fifth of `view_timeout_ms`. A median of 150 ms gives 960 ms. | Nothing, unless honest validators are that slow |
| Own lateness | Contention has just begun, or links are full. | A validator adds three times a step's lateness, or its [queue delay](../docs/developers/leader-rules.md#service-rule) of up to T / 3, to its own timeouts. That ends 1 s after the addition has elapsed. | Up to T, if they flood honest validators' links |
| Wait for voters | A needed voter is slow. | A validator that supports the lowest open view gives it the finalization timeout of the largest T, while at most f peers suspect the leader and a quorum is live, catches up or advertises a delay. The leader adds no blocks to the slow voters' backlog meanwhile, and the [service rule](../docs/developers/leader-rules.md#service-rule) slows in proportion. | One message delay per failed term. If a leader serves at most f honest validators, the other f + 1 suspect it. |
| Backoff | Nobody can measure the delay. | From the twelfth term without a finalization, each raises T by half. Each block that is final within T / 2 undoes one raise. A term whose voters waited for the largest T lowers the count instead. | Nothing, unless they lead twelve terms in a row |

A validator **supports** a complete view if its term has no nullify vote. It supports another view if it voted within T / 2 of the arrival, and every honest peer can vote too.
That requires no vote for another block, and a timestamp that the advertised clock of no suspecting peer refuses.
