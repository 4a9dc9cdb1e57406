# Run with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  # A network of 151 validators loses 30 after 5 minutes and stalls after 10.
  - interval: 15s
    input_series:
      - { series: saltmarsh_executed_height, values: 0+37x40 1480+0x20 }
      - { series: saltmarsh_voting_peers, values: 150+0x20 120+0x40 }
      - { series: saltmarsh_voting, values: 1+0x60 }
      - { series: saltmarsh_validators, values: 151+0x60 }
      - { series: saltmarsh_quorum, values: 101+0x60 }
      - { series: 'saltmarsh_invalid_signatures_total{peer="7"}', values: 0+0x40 1+0x20 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="SaltmarshFinalityStalled"}', value: 1 }
          - { labels: '{alertname="SaltmarshInvalidSignatures"}', value: 1 }
          - { labels: '{alertname="SaltmarshQuorumAtRisk"}', value: 1 }

  # Validator a has restarted without a quorum, so it has no finalized height. Validator b downloads a snapshot.
  - interval: 15s
    input_series:
      - { series: 'saltmarsh_executed_height{instance="a"}', values: 900+0x20 }
      - { series: 'saltmarsh_executed_height{instance="b"}', values: 0+0x20 }
      - { series: 'saltmarsh_sync_blocks_behind{instance="a"}', values: 0+0x20 }
      - { series: 'saltmarsh_sync_blocks_behind{instance="b"}', values: 900+0x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="SaltmarshFinalityStalled", instance="a"}', value: 1 }

  # One of three clocks is 5 minutes behind, and the API certificate expires after 10 minutes.
  - interval: 15s
    input_series:
      - { series: 'saltmarsh_peer_clock_offset_seconds{peer="0"}', values: 0+0x60 }
      - { series: 'saltmarsh_peer_clock_offset_seconds{peer="1"}', values: 0.002+0x60 }
      - { series: 'saltmarsh_peer_clock_offset_seconds{peer="2"}', values: -300+0x60 }
      - { series: saltmarsh_api_certificate_expiry_timestamp_seconds, values: 600+0x60 }
    promql_expr_test:
      - expr: &firing_by_peer count by (alertname, peer) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SaltmarshApiCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="SaltmarshPeerClockOffset", peer="2"}', value: 1 }
      - expr: *firing_by_peer
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="SaltmarshApiCertificateExpired"}', value: 1 }
          - { labels: '{alertname="SaltmarshApiCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="SaltmarshPeerClockOffset", peer="2"}', value: 1 }

  # From minute 20, validator 7 loses three terms, one of them by censorship, and validator 8 loses two.
  - interval: 15s
    input_series:
      - { series: saltmarsh_suspicions_total, values: 0+0x80 1+1x4 5+0x20 }
      - { series: saltmarsh_failed_terms_total, values: 0+0x80 1+1x4 5+0x20 }
      - { series: 'saltmarsh_abandoned_terms_total{cause="censorship"}', values: 0+0x80 1+0x25 }
      - { series: 'saltmarsh_abandoned_terms_total{cause="proposal_timeout"}', values: 0+0x81 1+1x3 4+0x20 }
      - { series: 'saltmarsh_peer_failed_terms_total{peer="7"}', values: 0+0x80 1 2 3+0x23 }
      - { series: 'saltmarsh_peer_failed_terms_total{peer="8"}', values: 0+0x83 1 2+0x21 }
    promql_expr_test:
      - expr: *firing_by_peer
        eval_time: 19m
        exp_samples: []
      - expr: *firing_by_peer
        eval_time: 24m
        exp_samples:
          - { labels: '{alertname="SaltmarshLeaderFailsRepeatedly", peer="7"}', value: 1 }
          - { labels: '{alertname="SaltmarshLeaderMisbehaves"}', value: 1 }
          - { labels: '{alertname="SaltmarshTermsFailFrequently"}', value: 1 }

  # This validator suspects the leader every 15 s, but no term fails.
  - interval: 15s
    input_series:
      - { series: saltmarsh_suspicions_total, values: 0+1x100 }
      - { series: saltmarsh_failed_terms_total, values: 0+0x100 }
      - { series: 'saltmarsh_peer_failed_terms_total{peer="7"}', values: 0+0x100 }
    promql_expr_test:
      - expr: *firing_by_peer
        eval_time: 24m
        exp_samples:
          - { labels: '{alertname="SaltmarshFrequentSuspicions"}', value: 1 }

  # A repair ends the first loss of archived blocks after 2 minutes, but not the second.
  - interval: 15s
    input_series:
      - { series: saltmarsh_archive_lost_blocks, values: 1024+0x8 0+0x31 1024+0x40 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="SaltmarshArchiveDamaged"}', value: 1 }

  # One request to the archive fails. Later, all reads fail, as with a key that lacks GetObject.
  - interval: 15s
    input_series:
      - { series: saltmarsh_archive_failures, values: 0+0x4 1+0x155 2+10x160 }
    promql_expr_test:
      - expr: *firing
        eval_time: 39m
        exp_samples: []
      - expr: *firing
        eval_time: 75m
        exp_samples:
          - { labels: '{alertname="SaltmarshArchiveRequestsFail"}', value: 1 }

  # Backfill regains 80 of 81 epoch files within 20 minutes.
  - interval: 15s
    input_series:
      - { series: saltmarsh_sync_missing_epoch_files, values: 81-1x80 1+0x160 }
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: []
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - { labels: '{alertname="SaltmarshEpochFilesMissing"}', value: 1 }
