# Catch-up with 151 validators

## Problem

At 25,000 single transfers/s the chain grows by 18 MB/s, in 10 blocks. With 151 validators on real machines, catch-up ran at 4 to 17 blocks/s.
Validators that had been down for 12 s needed 37 s to rejoin. One that the quorum needed took 2.4 s for 25 blocks.

The logs of that run show two groups. Half of the returning validators voted within 3 s, because the chain had almost stopped in their absence.
The others were still behind when the backlog of clients arrived, in blocks of up to 5 MB, and then received about 10 to 14 MB/s.
Three of them used about a tenth of a core on the sync thread, and a quarter on the consensus thread. Their rounds grew from 2 s to 15 s.
The slowest machine, with 59% steal time, imported about 4 such blocks per second even after the load had ended.

**Roofline.** A link has about 80 MB/s to spare, so 30 s of blocks take 540 / (80 − 18) = 8.7 s. With 40 MB/s they take 25 s.
If 50 validators return together, each of the other 100 must send 27 MB/s to supply them within 15 s.

## Model

`crates/saltmarsh-engine/src/sync/tests/` runs the real requester against real servers, with their budgets, in virtual time.
Round trips are 10, 80 and 140 ms. A connection costs two of them, and then starts with a window of 64 KB.
Pacers stay at their minimum rate, and every tenth server sends 0.5 MB/s. An import takes 30 ms, and 12 ms per block.
It has one requester and no consensus, so it counts the time until the lag is one at which consensus still receives shards.

Entries are the range of four seeds in seconds, on a link of 80 MB/s. A run ends after 44 s.

| | 30 blocks of a stalled chain | Lag of 30 blocks, to 15 | 30 s down, to a lag of 20 |
|---|---|---|---|
| Before | 3.3 to 4.2 | 11 to 35 | over 44 |
| Only the minimum rate | 2.3 to 4.2 | 6.6 to over 44 | 17 to 33 |
| Only the buffer | 3.4 to 4.2 | 13 to 21 | 26 to over 44 |
| Only the repetitions | 3.6 to 5.3 | 13 to 16 | 28 to over 44 |
| Only the renewal | 3.3 to 4.2 | 5.1 to over 44 | 32 to over 44 |
| Only the nearest peers | 3.1 to 3.5 | 12 to over 44 | 37 to over 44 |
| Only larger imports | 3.4 to 4.2 | 11 to over 44 | over 44 |
| **All** | 2.3 to 2.8 | 1.6 to 4.2 | 10.7 to 11.3 |
| Without the minimum rate | 2.9 to 3.4 | 5.5 to 9.9 | 11.1 to 13.8 |
| Without the buffer | 1.7 to 2.8 | 1.6 to 3.9 | 13.0 to 15.1 |
| Without the repetitions | 2.1 to 3.4 | 1.6 to 3.5 | 11.4 to 13.0 |
| Without the renewal | 2.3 to 2.8 | 2.2 to 5.5 | 12.2 to 13.5 |
| Without the nearest peers | 2.0 to 4.0 | 2.9 to 4.4 | 10.4 to 12.2 |
| Without larger imports | 2.4 to 3.0 | 1.7 to 4.5 | 12.8 to 13.8 |

On a link of 40 MB/s, the last case fell from over 44 s to between 30 and 33 s.

## Changes

The budgets spread a download over all peers, so most blocks come from a new connection. The rate is therefore the window divided by the time of its slowest request.

- **Minimum rate.** At 4 MiB/s, one block occupied its server for 0.4 to 1.2 s, and a server with one block to send never measured a higher rate.
  Any validator may have to lead, which takes three times the chain's rate. The others send about 1.2 times that rate, so the minimum is now the chain's rate.
  The accounts still bound what a requester gets. The shared one grows by half of the added rate, as it does after a measurement.
- **Buffer.** Downloaded ranges counted as part of the window, so one slow peer stopped all requests. They now have their own limit.
- **Repetitions.** Until f + 1 peers had answered, every request was repeated after 500 ms, which added half of the bytes to a short download.
  In a long one, the guard against a slow link of its own suppressed all repetitions. A download is now repeated when most later ones have overtaken it.
- **Renewal.** The next target is requested when the window reaches the current one. The replaced target is still imported with its block, so the tip gets finalizations as often as before.
- **Nearest peers.** Untried peers were in random order. That remains so for 3 s after a failure, so faulty peers that are near cost one delay per 3 s.
- **Imports** of 8 MiB instead of 3 MiB share a flush among more blocks. They are that large only while the consensus thread is the bottleneck.
  That thread now steps after two of them instead of four, so it leaves its peers' messages unread for about as long as before.
  On the disk of a saturated shared machine, 20 blocks of 2,500 singles took 239 to 301 ms in imports of two, and 144 to 170 ms in imports of five.
  Verifying them on the sync thread took 82 to 110 ms. Each is five runs, or more.
- **The pacer's burst** is 10 ms of its rate instead of 2 ms, so that a thread that wakes late loses none of it. The model does not cover this.

## Open

- The model has no other requesters, with which the servers' rates are shared.
- Real processes ran once, on a shared machine: 4 of 13 validators rejoined in 5.9 s after 12 s down at 10,000 single transfers/s.
  The run before these changes took 10.1 s, but is void, because its generator was 1.4 s late.
- One peer has one request at a time, and one connection carries about 3 MB per round trip. A follower with one distant source therefore remains too slow.

## Wrong guesses

- A first window of 2.5 s of the chain, instead of 8 ranges, gained nothing. It reached more distant and slow peers at once, and was removed.
- The buffer first made the rejoin slower, 18 s instead of 15 s. The longer window kept the guard against repetitions active.
- Executing an import on the consensus thread while a worker flushes it took 140 to 153 ms instead of 144 to 170 ms. That is no clear gain, so it was not kept.
- The sync thread's low priority stays. On the slowest machine it waited 3.3 times as long as it computed, but the transport thread, at the default priority, waited 2.5 times as long.
