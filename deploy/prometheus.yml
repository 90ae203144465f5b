rule_files:
  - alerts.yml

scrape_configs:
  # The rules and the dashboard select this job name.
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
