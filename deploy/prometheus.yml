# A starting point. List each node's `metrics` address.
global:
  scrape_interval: 30s
  evaluation_interval: 30s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: swarmpost
    static_configs:
      - targets: ["127.0.0.1:7401"]
