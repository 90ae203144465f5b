# docs/operations.md says what to do about each alert.
groups:
  - name: trackmesh
    interval: 5s
    rules:
      - alert: TrackmeshRelayDown
        expr: up{job="trackmesh"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

      - alert: TrackmeshNoTargets
        expr: absent(up{job="trackmesh"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No relay has listed the mesh at /v1/targets"

      - alert: TrackmeshRelayNotReady
        expr: trackmesh_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not been ready for a minute"

      - alert: TrackmeshRelayIsolated
        expr: trackmesh_relay_sessions == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no session with another relay"

      - alert: TrackmeshRelayRestarting
        expr: resets(trackmesh_uptime_seconds[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} restarted {{ $value }} times in 15 minutes"

      - alert: TrackmeshLinkDown
        expr: trackmesh_link_up == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.peer }} is down"

      - alert: TrackmeshLinksMissing
        expr: trackmesh_missing_links > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} of its links with the hubs of a DNS name"

      # It has no `for`, because groups are skipped once the lag reaches 9 s.
      - alert: TrackmeshLinkLag
        expr: max_over_time(trackmesh_link_lag_seconds[30s]) >= 0.5
        labels: { severity: warning }
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.peer }} lags by {{ $value | humanizeDuration }}"

      - alert: TrackmeshGaps
        expr: rate(trackmesh_gaps_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps sending gaps: {{ $labels.reason }}"

      - alert: TrackmeshSlowJoins
        expr: histogram_quantile(0.99, rate(trackmesh_join_seconds_bucket[1m])) > 0.5
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "p99 join time on {{ $labels.instance }} is {{ $value | humanizeDuration }}"

      - alert: TrackmeshSlowMarkers
        expr: histogram_quantile(0.99, rate(trackmesh_marker_seconds_bucket[1m])) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "p99 marker time on {{ $labels.instance }} is {{ $value | humanizeDuration }}"

      - alert: TrackmeshLag
        expr: histogram_quantile(0.99, rate(trackmesh_lag_seconds_bucket[1m])) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "p99 lag on {{ $labels.instance }} is {{ $value | humanizeDuration }}"

      - alert: TrackmeshDuplicateTraffic
        expr: >-
          rate(trackmesh_duplicate_bytes_received_total[5m])
          / rate(trackmesh_payload_bytes_received_total[5m]) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of what {{ $labels.instance }} receives is duplicate"

      - alert: TrackmeshIdentityConflict
        expr: >-
          trackmesh_relay_id_conflicts > 0
          or increase(trackmesh_relay_id_clashes_total[5m]) > 0
          or increase(trackmesh_session_closes_total{reason="identity_mismatch"}[5m]) > 2
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} sees a relay that uses the id of another"

      - alert: TrackmeshRefusals
        expr: rate(trackmesh_session_closes_total{reason=~"unauth.*|token_expired|too_many_.*"}[1m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} sessions a second: {{ $labels.reason }}"

      - alert: TrackmeshCacheTooSmall
        expr: trackmesh_cache_shortfall == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The cache of {{ $labels.instance }} holds less than one retention"

      - alert: TrackmeshCertificateExpiring
        expr: trackmesh_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: TrackmeshReloadFailed
        expr: trackmesh_reload_failed == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not reload a file, so a revocation may not be in force"

      - alert: TrackmeshDenyListStale
        expr: trackmesh_deny_list_failed == 1 or trackmesh_deny_list_age_seconds > 15
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot update its deny list, so a revocation may not be in force"

      - alert: TrackmeshBackupOnAir
        expr: trackmesh_backups_on_air > 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "A backup source at {{ $labels.instance }} is on air for {{ $value }} tracks"
