# For gateways that are scraped as the job `trackmesh-gateway`. The readiness, restart, reload and
# certificate rules of alerts.yml cover them too. docs/operations.md says what to do about each alert.
groups:
  - name: trackmesh-gateway
    interval: 5s
    rules:
      - alert: TrackmeshGatewayDown
        expr: up{job="trackmesh-gateway"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

      - alert: TrackmeshGatewayBusy
        expr: trackmesh_gateway_utilization_ratio > 0.7
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizePercentage }} busy, and refuses viewers at 80%"

      - alert: TrackmeshGatewayFull
        expr: rate(trackmesh_gateway_refusals_total{reason=~"overloaded|too_many_sessions"}[1m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses viewers: {{ $labels.reason }}"

      - alert: TrackmeshGatewayRefusals
        expr: rate(trackmesh_gateway_refusals_total{reason!~"overloaded|too_many_sessions|draining"}[1m]) > 0.2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses clients: {{ $labels.reason }}"

      - alert: TrackmeshGatewayBackupOnAir
        expr: trackmesh_gateway_backups_on_air > 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} serves {{ $value }} broadcasts from a backup encoder"

      # A token that is renewed at least daily raises only the second rule.
      - alert: TrackmeshGatewayTokenNotRenewed
        expr: >-
          trackmesh_gateway_token_expiry_timestamp_seconds - time() < 14 * 86400
          and trackmesh_gateway_token_expiry_timestamp_seconds
          == trackmesh_gateway_token_expiry_timestamp_seconds offset 25h
        labels: { severity: warning }
        annotations:
          summary: "The token of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: TrackmeshGatewayTokenExpiring
        expr: trackmesh_gateway_token_expiry_timestamp_seconds - time() < 3 * 3600
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} exits in {{ $value | humanizeDuration }}, when its token expires"
