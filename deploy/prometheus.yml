rule_files:
  - alerts.yml
  - gateway-alerts.yml

scrape_configs:
  # The rules and the dashboard select these job names.
  - job_name: trackmesh
    scrape_interval: 5s
    scheme: https
    tls_config:
      ca_file: ca.pem
      server_name: relay.trackmesh
    authorization:
      # trackmesh token issue --admin --lifetime 90days --output prometheus.jwt
      credentials_file: prometheus.jwt
    file_sd_configs:
      - files: [three-regions/targets.yml]

  - job_name: trackmesh-gateway
    scrape_interval: 5s
    scheme: https
    # A target's host must be a name in its --listen-cert. Remove `tls_config` if that is from a public CA.
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: prometheus.jwt
    file_sd_configs:
      - files: [three-regions/gateway-targets.yml]
