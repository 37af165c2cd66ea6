# Scrapes the stations of cluster.toml. Copy alerts.yml and the cluster's keys/token to this file's folder.
global:
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: oddspan
    scrape_interval: 15s
    # scheme: https    # if the stations have certificates
    authorization:
      credentials_file: token
    static_configs:
      - targets: ["station-a.example.org:8400", "station-b.example.org:8400", "station-c.example.org:8400"]
