# Run with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  # A network of 151 validators loses 30 after 5 minutes and stalls after 10.
  - interval: 15s
    input_series:
      - { series: saltmarsh_finalized_height, values: 0+37x40 1480+0x20 }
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
