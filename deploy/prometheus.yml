rule_files:
  - alerts.yml
  - gateway-alerts.yml

scrape_configs:
  # The rules and the dashboard select these job names.
  - job_name: trackmesh
    scrape_interval: 5s
    scheme: https
    tls_config: &relay_tls
      ca_file: ca.pem
      server_name: relay.trackmesh
    authorization: &admin_token
      # trackmesh token issue --admin --lifetime 90days --output prometheus.jwt
      credentials_file: prometheus.jwt
    # Any relay lists the whole mesh. Two are asked, so that one may fail.
    http_sd_configs:
      - url: https://eu-hub-1.example.net:9443/v1/targets
        refresh_interval: 20s
        tls_config: *relay_tls
        authorization: *admin_token
      - url: https://eu-hub-2.example.net:9443/v1/targets
        refresh_interval: 20s
        tls_config: *relay_tls
        authorization: *admin_token

  - job_name: trackmesh-gateway
    scrape_interval: 5s
    scheme: https
    # A target's host must be a name in its --listen-cert. Remove `tls_config` if that is from a public CA.
    tls_config:
      ca_file: ca.pem
    authorization: *admin_token
    http_sd_configs:
      - url: https://eu-hub-1.example.net:9443/v1/targets?kind=gateway
        refresh_interval: 20s
        tls_config: *relay_tls
        authorization: *admin_token
      - url: https://eu-hub-2.example.net:9443/v1/targets?kind=gateway
        refresh_interval: 20s
        tls_config: *relay_tls
        authorization: *admin_token
