# Pacing the downloads of returning validators

## Problem

At an MTU of 1,500, a machine of the WAN setup carries a few hundred Mbit/s for its eight validators.
The first `outage` run there had a p99 of 1,761 ms. All of the excess came in the three seconds after
the 50 validators returned, when each downloaded about 12 MB. With `download_bytes_per_s` at 3 MB/s the
p99 was 1,005 ms against 1,331 (one run each), so the download looked like the cause.

## Attempts

Both spread the range requests over at most 4 s. The first always did; it failed the test that a single
validator rejoins within 2 s. The second (`6c0f5a4`) scaled the duration by the number of lagging peers
and ended when finality stalled. Runs of 40 to 42 s alternated on leader schedules a, b and c.

| | p99, ms | Highest p99 of one second after the return | Rejoin, s |
|---|---|---|---|
| Unpaced | 1,606, 1,070, 1,034 | 1,923, 1,301, 1,203 | 4.6, 4.9, 4.1 |
| First attempt | 1,114, 878, 1,933 | 1,183, 951, 2,301 | 7.2, 7.9, 7.4 |
| Unpaced, outage 2 s later | 1,359, 926, 1,814 | 1,646, 1,046, 2,343 | 4.0, 4.9, 4.0 |
| Second attempt, outage 2 s later | 1,205, 954, 1,895 | 1,287, 1,070, 2,280 | 7.3, 6.8, 7.3 |

In the runs examined block by block, pacing removed the finalities of 0.8 to 1.2 s during the download.
Two other causes remained:

- The 15,000 handshakes of the return delay one or two blocks by up to 500 ms.
- Schedule c has three gaps of 550 ms or more between consecutive live leaders, just after the return.
  The skipped views leave a backlog of more than a second. Pacing keeps the failed leaders out for
  longer, which is why the first attempt lost on that schedule. [Substitutes](substitute-leaders.md)
  later removed this cause; pacing was not measured again with them.

## Decision

Removed. The median p99 moved from 1,215 to 1,160 ms, within the noise, and the network spent 3 s longer
without tolerance for another fault. An operator with a narrow link can lower `download_bytes_per_s`.
