# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: with the directory gone too, the nodes' own pages name a dead swarm and a dead duty
    interval: 15s
    input_series:
      - { series: 'swarmpost_network_status_known{job="swarmpost-monitor"}', values: 0x8 }
      - { series: 'up{job="swarmpost", instance="n1", swarm="swarm1"}', values: 0x8 }
      - { series: 'up{job="swarmpost", instance="n2", swarm="swarm2"}', values: 1x8 }
      - { series: 'up{job="swarmpost", instance="n5", duty="send guard"}', values: 0x8 }
      - { series: 'up{job="swarmpost", instance="n6", duty="read guard"}', values: 1x8 }
      - { series: 'swarmpost_ready{instance="n2", swarm="swarm2"}', values: 1x8 }
      - { series: 'swarmpost_ready{instance="n3", swarm="swarm2"}', values: 1x8 }
      - { series: 'swarmpost_ready{instance="n4", swarm="swarm2"}', values: 1x8 }
      - { series: 'swarmpost_ready{instance="n6", duty="read guard"}', values: 1x8 }
    promql_expr_test:
      - expr: count by (alertname, swarm, duty) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="SwarmpostSwarmOut", swarm="swarm1"}', value: 1 }
          - { labels: '{alertname="SwarmpostRelaysOut", duty="send guard"}', value: 1 }

  - name: an election, or pages that cannot be scraped while the status is good, wake nobody
    interval: 15s
    input_series:
      - { series: 'swarmpost_network_status_known{job="swarmpost-monitor"}', values: 1x8 }
      - { series: 'swarmpost_swarm_shards_out{swarm="swarm1"}', values: 0 12 12 0x5 }
      - { series: 'up{job="swarmpost", instance="n1", swarm="swarm1"}', values: 0x8 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[2m])
        eval_time: 2m
        exp_samples: []

  - name: with neither a status nor a list of nodes, somebody is woken
    interval: 15s
    input_series:
      - { series: 'swarmpost_network_status_known{job="swarmpost-monitor"}', values: 0x12 }
    promql_expr_test:
      - expr: sum by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="SwarmpostNothingKnown", severity="critical"}', value: 1 }
