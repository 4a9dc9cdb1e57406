# The read budget prolonged a stall of four validators at the peak

**Symptom.** With `high-throughput` and 25,000 singly signed transfers per second, `tools/check_peak_faults.sh` twice had a gap after all validators had restarted: 8.2 and 15.9 s.
The load average was above 170, and the first guess was a lack of CPU time. That guess was wrong.

**Reproduction.** With terms of 20 s, repeat this seven times under that load: kill all validators, start them after 3 s, wait 2 s, pause two voters for 1 to 2 s, kill the third, and wait 9 s.
Finality stopped for the rest of the second and fifth rounds. After the last round, it stayed stopped for over 95 s, with all four connected and voting.
Most consensus connections had megabytes queued, and `saltmarsh_net::lane::event_loop=trace` showed that every validator throttled honest peers.

**Cause.** The consensus lane has grants only for blocks that the validator has just voted for or finalized. It read everything else at 1 MiB/s.
With four validators a shard is half a block, so the shards of a failed term's pipeline take many seconds, and the votes that end the term wait behind them.
Peers also repeat their votes every 1.9 s in a stall, which probably refilled the queues. With 151 validators, a shard is 25 times smaller.

**Change.** The rate is now at least (`max_payload_bytes_per_s` − 10 MB/s) / (f + 1). In one run of the reproduction with the same seed, the height rose in every interval of 10 s.
The default capacity keeps its rate, because the bound on floods was measured with it on narrow links.

**Open.**

- The default capacity has the same symptom. One run of the reproduction with ef7a64a3, default parameters and 9,000 singles/s resumed after up to 12.7 s, which fails the check of P5.
  Finality always resumed, and the other verdicts held. That run was not traced. Dropping the subtraction would let faulty peers of a small network fill narrow links, and was not measured.
- The rate follows a change of the parameters only at the next start.
- No test reproduces the stall. A repeated vote could omit its shard, which would remove the cause.
- After that run, 330,000 batches had expired. Their statuses came at only about 1,100 per second.
