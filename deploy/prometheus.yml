# Scrapes the stations of cluster.toml. Put alerts.yml in this file's folder, and a viewer's token in the file `token`.
global:
  evaluation_interval: 15s

rule_files: [alerts.yml]

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["alertmanager.example.org:9093"]

scrape_configs:
  - job_name: oddspan
    scrape_interval: 15s
    # scheme: https    # if the stations have certificates
    authorization:
      credentials_file: token
    static_configs:
      - targets: ["station-a.example.org:8400", "station-b.example.org:8400", "station-c.example.org:8400"]
