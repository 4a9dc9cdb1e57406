# Baseline

Commit `de16002b21a99ed09263c4aa670d2fc06abdd620`, tagged `baseline`, is the first one on
which `reference.toml` and `outage.toml` were run with 151 validators and passed the history check.
A build from before catch-up existed never reached the load: one validator started 15 views late and
was still not ready after 180 s.

Each report is from one run of a release build on a 32-core machine, without its timeline. **The
machine was shared** with compilers and simulations, at a load average of 130 to 180, so the
latencies and the outage's throughput mostly measure waiting for a core. Byte and verification counts
are less affected. To compare speed with the baseline, run both commits alternately on an idle machine.

## Reference

```json
{
  "passed": true,
  "violations": [],
  "warnings": [],
  "transfers": {"submitted": 609966, "acknowledged": 609966, "expired": 0, "unanswered": 0},
  "refusal_count": 0,
  "transfers_per_s": 10121.767,
  "blocks_per_s": 2.667,
  "ack_latency_ms": {"p50": 559.712, "p99": 3254.664, "max": 4600.542},
  "finality_latency_ms": {"p50": 274.907, "p99": 1346.043, "max": 1470.187},
  "max_finality_gap_ms": 888.642,
  "max_proof_bytes": 68452,
  "faults": [],
  "per_validator": {
    "sent_bytes_per_block": {"median": 503976, "max": 538517},
    "vote_verifications_per_block": {"median": 197.494, "max": 197.538},
    "cpu_ms_per_block": {"median": 20.563, "max": 24.875},
    "disk_growth_bytes_per_block": {"median": 154957, "max": 160998},
    "peak_rss_bytes": {"median": 73977856, "max": 81584128},
    "sent_bytes_per_block_by_type": {"batches": {"median": 2433, "max": 35516}, "finalize": {"median": 107232, "max": 108597}, "notarize": {"median": 380378, "max": 384789}, "nullify": {"median": 653, "max": 1958}, "proposal": {"median": 4493, "max": 9168}, "status": {"median": 15, "max": 23}},
    "stage_mean_ms": {"acknowledgement": {"median": 676.43, "max": 1807.319}, "commit": {"median": 58.536, "max": 66.995}, "compute": {"median": 108.467, "max": 127.553}, "finalization": {"median": 111.81, "max": 127.633}, "notarization": {"median": 155.083, "max": 169.948}, "proof": {"median": 13.416, "max": 72.508}, "proposal": {"median": 129.703, "max": 159.497}, "send": {"median": 21.182, "max": 28.739}},
    "counters": {"http_responses": {"median": 231, "max": 3581}, "sent_message_bytes": {"median": 79391146, "max": 84879030}, "signed_votes": {"median": 317, "max": 318}, "socket_received_bytes": {"median": 80556796, "max": 81739301}, "socket_sent_bytes": {"median": 80636154, "max": 86162746}, "view_timeouts": {"median": 1, "max": 3}, "vote_verifications": {"median": 31599, "max": 31606}}
  },
  "generator_delay_ms": {"p50": 2.748, "p99": 71.15, "max": 191.793},
  "failed_attempts": {"cancelled": 4797, "invalid_signature": 991},
  "reads": {"balance": {"count": 18937, "latency_ms": {"p50": 2.787, "p99": 156.95, "max": 492.202}}, "batch": {"count": 11840, "latency_ms": {"p50": 3.23, "p99": 171.308, "max": 418.45}}, "failed": {"count": 7, "latency_ms": {"p50": 41.104, "p99": 142.53, "max": 142.53}}, "header": {"count": 1804, "latency_ms": {"p50": 4.06, "p99": 155.514, "max": 447.85}}, "proof": {"count": 1197, "latency_ms": {"p50": 16.386, "p99": 263.818, "max": 500.811}}, "supply": {"count": 1667, "latency_ms": {"p50": 2.56, "p99": 201.04, "max": 418.663}}}
}
```

## Outage

```json
{
  "passed": true,
  "violations": [],
  "warnings": [],
  "transfers": {"submitted": 581634, "acknowledged": 581634, "expired": 0, "unanswered": 0},
  "refusal_count": 13686,
  "transfers_per_s": 6286.9,
  "blocks_per_s": 1.6,
  "ack_latency_ms": {"p50": 11928.776, "p99": 46349.068, "max": 54886.612},
  "finality_latency_ms": {"p50": 960.045, "p99": 2060.688, "max": 2060.688},
  "max_finality_gap_ms": 1831.898,
  "max_proof_bytes": 68422,
  "faults": [{"kind": "kill", "resume_ms": 584.079, "rejoin_ms": 12975.388, "ack_p99_ms": 47648.966, "validator_count": 50, "applied_at_s": 15.200121, "undone_at_s": 45.000104}],
  "per_validator": {
    "sent_bytes_per_block": {"median": 534752, "max": 702271},
    "vote_verifications_per_block": {"median": 229.156, "max": 234.053},
    "cpu_ms_per_block": {"median": 25.313, "max": 28.83},
    "disk_growth_bytes_per_block": {"median": 162719, "max": 171904},
    "peak_rss_bytes": {"median": 80994304, "max": 119996416},
    "sent_bytes_per_block_by_type": {"batches": {"median": 11977, "max": 115769}, "block_request": {"median": 0, "max": 82}, "certificate_request": {"median": 0, "max": 18}, "finalize": {"median": 87950, "max": 91593}, "notarize": {"median": 328674, "max": 336852}, "nullify": {"median": 20374, "max": 22594}, "proposal": {"median": 5132, "max": 8737}, "recovery_request": {"median": 0, "max": 46}, "recovery_response": {"median": 400, "max": 481}, "shards": {"median": 0, "max": 169682}, "signatures": {"median": 535, "max": 19287}, "status": {"median": 113, "max": 203}, "sync_request": {"median": 0, "max": 27}, "sync_response": {"median": 46781, "max": 121604}},
    "stage_mean_ms": {"acknowledgement": {"median": 3345.357, "max": 15710.123}, "commit": {"median": 133.03, "max": 152.933}, "compute": {"median": 188.384, "max": 286.632}, "finalization": {"median": 267.947, "max": 319.949}, "notarization": {"median": 371.589, "max": 400.717}, "proof": {"median": 15.632, "max": 71.398}, "proposal": {"median": 311.219, "max": 468.516}, "send": {"median": 36.4, "max": 53.638}},
    "counters": {"completed_handshakes": {"median": 117, "max": 393}, "http_responses": {"median": 336, "max": 2236}, "immediate_skips": {"median": 25, "max": 25}, "nullified_views": {"median": 27, "max": 27}, "refused_repair_requests": {"median": 0, "max": 14}, "repair_requests": {"median": 0, "max": 212}, "sent_message_bytes": {"median": 49608800, "max": 65826777}, "signed_votes": {"median": 219, "max": 223}, "socket_received_bytes": {"median": 44876824, "max": 55382393}, "socket_sent_bytes": {"median": 51173917, "max": 67418004}, "view_timeouts": {"median": 2, "max": 3}, "vote_verifications": {"median": 21903, "max": 22201}}
  },
  "generator_delay_ms": {"p50": 10.738, "p99": 5627.883, "max": 5924.827},
  "failed_attempts": {"cancelled": 20422, "connect_failed": 408, "invalid_signature": 825, "overloaded": 13686, "stream_failed": 1675},
  "reads": {"balance": {"count": 13265, "latency_ms": {"p50": 50.72, "p99": 4526.781, "max": 11189.029}}, "batch": {"count": 7394, "latency_ms": {"p50": 36.824, "p99": 5787.254, "max": 11521.684}}, "failed": {"count": 11975, "latency_ms": {"p50": 2.21, "p99": 6484.465, "max": 10558.801}}, "header": {"count": 1196, "latency_ms": {"p50": 54.944, "p99": 3839.781, "max": 11330.929}}, "proof": {"count": 689, "latency_ms": {"p50": 49.243, "p99": 5719.817, "max": 9118.772}}, "supply": {"count": 1095, "latency_ms": {"p50": 51.964, "p99": 6347.958, "max": 11522.238}}}
}
```

## Comparison with `4e21d6f`

Local `reference`, three alternating runs on a machine that ran nothing else.

| Commit | Acknowledgement p50, ms | p99, ms | Finality p50, ms | CPU per block, ms | Sent, KB |
|---|---|---|---|---|---|
| `baseline` | 299, 286, 300 | 515, 500, 515 | 109, 97, 110 | 22.9, 20.8, 22.8 | 499, 499, 502 |
| `4e21d6f` | 264, 262, 268 | 475, 472, 480 | 73, 72, 78 | 15.5, 15.1, 16.0 | 502, 501, 501 |

## Comparison with `0f79ea2`

The same method, on another machine and with three new traffic seeds.

| Commit | Acknowledgement p50, ms | p99, ms | Finality p50, ms | CPU per block, ms | Sent, KB |
|---|---|---|---|---|---|
| `baseline` | 285, 284, 277 | 500, 498, 494 | 100, 95, 93 | 21.5, 20.6, 20.1 | 502, 496, 498 |
| `0f79ea2` | 257, 258, 257 | 470, 467, 469 | 70, 68, 69 | 14.3, 13.8, 13.8 | 503, 497, 499 |
