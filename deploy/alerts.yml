# Example Prometheus alert rules for validators in a scrape job named "saltmarsh".
# The thresholds assume a block interval of at most 400 ms, terms of 60 s and a scrape interval of 15 s.
# Each runbook_url is relative to the release archive. Prefix it with the address of your copy of the docs.
groups:
  - name: saltmarsh
    rules:
      - alert: SaltmarshValidatorDown
        expr: up{job="saltmarsh"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "The validator does not answer scrapes. If /health/ready answers, check the token of the scrape."
          runbook_url: docs/operators/runbooks.md#a-validator-is-down

      - alert: SaltmarshFinalityStalled
        expr: changes(saltmarsh_executed_height[1m]) == 0 unless saltmarsh_sync_blocks_behind > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "No block became final for a minute. Check whether a quorum is running and connected."
          runbook_url: docs/operators/runbooks.md#finality-has-stalled

      - alert: SaltmarshNotReady
        expr: saltmarsh_ready == 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The readiness check fails. /health/ready gives the reason."
          runbook_url: docs/operators/runbooks.md#a-validator-is-not-ready

      - alert: SaltmarshNotVoting
        expr: saltmarsh_voting == 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The validator does not vote. Check its keys, its membership and the log."
          runbook_url: docs/operators/runbooks.md#a-validator-is-not-ready

      - alert: SaltmarshFollowerLags
        expr: saltmarsh_follower_lag_milliseconds > 3000
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The follower's latest block is over 3 s old. /health/ready gives the reason."
          runbook_url: docs/operators/runbooks.md#a-follower-lags

      - alert: SaltmarshQuorumAtRisk
        expr: saltmarsh_voting_peers + saltmarsh_voting - saltmarsh_quorum < (saltmarsh_validators - saltmarsh_quorum) / 2 unless saltmarsh_sync_blocks_behind > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "More than half of the tolerated number of validators do not vote. Postpone maintenance."
          runbook_url: docs/operators/runbooks.md#the-quorum-is-at-risk

      - alert: SaltmarshClockOffset
        expr: abs(quantile without (peer) (0.5, saltmarsh_peer_clock_offset_seconds)) > 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "This validator's clock is {{ $value | humanizeDuration }} from the median of all members. Check NTP."
          runbook_url: docs/operators/runbooks.md#a-clock-is-wrong

      - alert: SaltmarshPeerClockOffset
        expr: abs(saltmarsh_peer_clock_offset_seconds - ignoring (peer) group_left quantile without (peer) (0.5, saltmarsh_peer_clock_offset_seconds)) > 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The clock of validator {{ $labels.peer }} is {{ $value | humanizeDuration }} from the median of all members."
          runbook_url: docs/operators/runbooks.md#a-clock-is-wrong

      - alert: SaltmarshBlockTimeOffset
        expr: abs(saltmarsh_block_time_offset_seconds) > 10 and changes(saltmarsh_finalized_height[1m]) > 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "Block time is {{ $value | humanizeDuration }} from this validator's clock. /health/ready names the wrong clocks."
          runbook_url: docs/operators/runbooks.md#a-clock-is-wrong

      - alert: SaltmarshSlowFinality
        expr: histogram_quantile(0.99, rate(saltmarsh_finality_latency_seconds_bucket[5m])) > 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The p99 finality latency is {{ $value | humanizeDuration }}. Check the stage latencies and the clock."
          runbook_url: docs/operators/runbooks.md#finality-is-slow

      - alert: SaltmarshSlowDisk
        expr: histogram_quantile(0.99, rate(saltmarsh_stage_latency_seconds_bucket{stage="commit"}[5m])) > 0.2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "WAL writes take {{ $value | humanizeDuration }} per block at p99."
          runbook_url: docs/operators/runbooks.md#the-disk-is-slow

      - alert: SaltmarshFrequentSuspicions
        expr: increase(saltmarsh_suspicions_total[10m]) - increase(saltmarsh_failed_terms_total[10m]) > 30
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "This validator often suspects leaders that the majority finds timely. Check its own links, CPU and disk."
          runbook_url: docs/operators/runbooks.md#terms-fail

      - alert: SaltmarshLeaderMisbehaves
        expr: increase(saltmarsh_abandoned_terms_total{cause=~"equivocation|invalid_block|censorship"}[15m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "This validator voted to end a term because of {{ $labels.cause }}. The status page and the log name the leader."
          runbook_url: docs/operators/runbooks.md#terms-fail

      - alert: SaltmarshLeaderFailsRepeatedly
        expr: increase(saltmarsh_peer_failed_terms_total[12h]) >= 3
        labels:
          severity: warning
        annotations:
          summary: "Validator {{ $labels.peer }} lost three or more terms within 12 hours. The status page has the causes."
          runbook_url: docs/operators/runbooks.md#terms-fail

      - alert: SaltmarshTermsFailFrequently
        expr: increase(saltmarsh_failed_terms_total[30m]) >= 5
        labels:
          severity: warning
        annotations:
          summary: "Five or more terms failed within 30 minutes, which suggests an attack or a failing network."
          runbook_url: docs/operators/runbooks.md#terms-fail

      - alert: SaltmarshDiskSpaceLow
        expr: saltmarsh_disk_free_bytes < 10e9
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The data directory has {{ $value | humanize }}B free. Add space or enable pruning."
          runbook_url: docs/operators/runbooks.md#disk-space-is-low

      - alert: SaltmarshDiskFillsWithinWeek
        expr: predict_linear(saltmarsh_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "At the current rate the disk is full within 7 days."
          runbook_url: docs/operators/runbooks.md#disk-space-is-low

      - alert: SaltmarshArchiveBehind
        expr: saltmarsh_archive_pending_blocks > 4096
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} blocks are not archived, so they cannot be pruned."
          runbook_url: docs/operators/runbooks.md#the-archive-fails

      - alert: SaltmarshArchiveRequestsFail
        expr: increase(saltmarsh_archive_failures[3m]) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "Requests to the archive keep failing, which can stop pruning. The log has the cause."
          runbook_url: docs/operators/runbooks.md#the-archive-fails

      - alert: SaltmarshArchiveDamaged
        expr: saltmarsh_archive_lost_blocks > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The archived copies of {{ $value }} blocks are missing or damaged, and were not repaired."
          runbook_url: docs/operators/runbooks.md#the-archive-fails

      - alert: SaltmarshHistoryIncomplete
        expr: saltmarsh_sync_missing_blocks > 0 and delta(saltmarsh_sync_missing_blocks[15m]) >= 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "Backfill of {{ $value }} missing or damaged blocks makes no progress."
          runbook_url: docs/operators/runbooks.md#history-is-incomplete

      - alert: SaltmarshEpochFilesMissing
        expr: saltmarsh_sync_missing_epoch_files > 0 and delta(saltmarsh_sync_missing_epoch_files[15m]) >= 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "Backfill of {{ $value }} missing or damaged validator sets and epoch finalizations makes no progress."
          runbook_url: docs/operators/runbooks.md#history-is-incomplete

      - alert: SaltmarshConflictingVotes
        expr: delta(saltmarsh_evidence_items[1h]) > 0
        labels:
          severity: critical
        annotations:
          summary: "A validator signed conflicting votes. /v1/evidence has the proof."
          runbook_url: docs/operators/runbooks.md#a-peer-misbehaves

      - alert: SaltmarshInvalidSignatures
        expr: increase(saltmarsh_invalid_signatures_total[15m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "Peer {{ $labels.peer }} sent invalid signatures in the last 15 minutes."
          runbook_url: docs/operators/runbooks.md#a-peer-misbehaves

      - alert: SaltmarshApiErrors
        expr: sum without (status) (rate(saltmarsh_http_responses_total{status=~"5.."}[5m])) / sum without (status) (rate(saltmarsh_http_responses_total[5m])) > 0.05
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanizePercentage }} of the API responses are server errors or overload refusals."
          runbook_url: docs/operators/runbooks.md#the-api-refuses-requests

      - alert: SaltmarshApiCertificateExpiring
        expr: saltmarsh_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels:
          severity: warning
        annotations:
          summary: "The API certificate expires within 14 days. Replace its files; no restart is needed."
          runbook_url: docs/operators/runbooks.md#api-credentials-fail

      - alert: SaltmarshApiCertificateExpired
        expr: saltmarsh_api_certificate_expiry_timestamp_seconds < time()
        labels:
          severity: critical
        annotations:
          summary: "The API certificate has expired, so clients cannot connect."
          runbook_url: docs/operators/runbooks.md#api-credentials-fail

      - alert: SaltmarshApiCredentialsInvalid
        expr: saltmarsh_api_credentials_invalid == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The TLS files or the access tokens fail to load. The log has the cause."
          runbook_url: docs/operators/runbooks.md#api-credentials-fail
