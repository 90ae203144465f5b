# For `promtool test rules`.
rule_files: [../deploy/alerts.yml, ../deploy/gateway-alerts.yml]
evaluation_interval: 1h

tests:
  - interval: 1h
    input_series:
      - { series: 'trackmesh_reload_failed{instance="a"}', values: 0 1 0 }
      - { series: 'up{job="trackmesh"}', values: 1 1 1 }
      - { series: 'trackmesh_deny_list_failed{instance="a"}', values: 1 1 0 }
      - { series: 'trackmesh_backups_on_air{instance="a"}', values: 3 3 0 }
      - { series: 'trackmesh_gateway_backups_on_air{instance="a"}', values: 2 2 0 }
    alert_rule_test:
      - eval_time: 1h
        alertname: TrackmeshReloadFailed
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a could not reload a file, so a revocation may not be in force" }
      - eval_time: 1h
        alertname: TrackmeshDenyListStale
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a cannot update its deny list, so a revocation may not be in force" }
      - eval_time: 1h
        alertname: TrackmeshBackupOnAir
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: A backup source at a is on air for 3 tracks }
      - eval_time: 1h
        alertname: TrackmeshGatewayBackupOnAir
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: a serves 2 broadcasts from a backup encoder }
    promql_expr_test:
      - { eval_time: 0h, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
      - { eval_time: 2h, expr: ALERTS, exp_samples: [] }

  - interval: 1h
    input_series:
      # One token expires after 30 hours. The other lasts for 12, and is renewed every hour.
      - { series: 'trackmesh_gateway_token_expiry_timestamp_seconds{instance="a"}', values: 108000x30 }
      - { series: 'trackmesh_gateway_token_expiry_timestamp_seconds{instance="b"}', values: 43200+3600x30 }
    alert_rule_test:
      - eval_time: 26h
        alertname: TrackmeshGatewayTokenNotRenewed
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: The token of a expires in 4h 0m 0s }
      - { eval_time: 26h, alertname: TrackmeshGatewayTokenExpiring, exp_alerts: [] }
      - eval_time: 28h
        alertname: TrackmeshGatewayTokenExpiring
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a exits in 2h 0m 0s, when its token expires" }
