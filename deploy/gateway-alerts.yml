# For gateways that are scraped as the job `trackmesh-gateway`. The readiness, restart and certificate
# rules of alerts.yml cover them too. docs/gateway.md says what to do about each alert.
groups:
  - name: trackmesh-gateway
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
