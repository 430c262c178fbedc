# Run `swarmpost network monitor` beside Prometheus. It lists the nodes from the roster, and says how each swarm stands.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: swarmpost-monitor
    static_configs:
      - targets: ["127.0.0.1:7402"]
  - job_name: swarmpost
    http_sd_configs:
      - url: http://127.0.0.1:7402/targets
        refresh_interval: 15s
