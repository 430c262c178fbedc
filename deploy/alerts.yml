# Prometheus alert rules. They expect the jobs in prometheus.yml.
groups:
  - name: swarmpost
    rules:
      # By the status. While there is none, by whether three of the swarm's members say that they serve.
      - alert: SwarmpostSwarmOut
        expr: >-
          max by (swarm) (swarmpost_swarm_shards_out) > 0
          or (
            count by (swarm) (up{job="swarmpost", swarm!=""})
            unless count by (swarm) (swarmpost_ready == 1 unless swarmpost_copies_waiting > 0) >= 3
            unless on () swarmpost_network_status_known == 1
          )
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "Mail cannot be written to or read from {{ $labels.swarm }}"
          runbook: docs/operator/runbooks.md#swarmpostswarmout

      - alert: SwarmpostRelaysOut
        expr: >-
          count by (duty) (up{job="swarmpost", duty!=""})
          unless count by (duty) (swarmpost_ready == 1)
          unless on () swarmpost_network_status_known == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "No {{ $labels.duty }} is running, so every swarm is cut off"
          runbook: docs/operator/runbooks.md#swarmpostrelaysout

      # The two rules above need either a status or a list of nodes.
      - alert: SwarmpostNothingKnown
        expr: >-
          absent(up{job="swarmpost"})
          unless on () swarmpost_network_status_known == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "There is no status and no list of nodes, so the whole network may be down"
          runbook: docs/operator/runbooks.md#swarmpostnothingknown

      - alert: SwarmpostNetworkDegraded
        expr: >-
          swarmpost_network_degraded > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The status is Degraded: {{ $labels.kind }}"
          runbook: docs/operator/runbooks.md#swarmpostnetworkdegraded

      - alert: SwarmpostMonitorBlind
        expr: >-
          up{job="swarmpost-monitor"} == 0
          or swarmpost_network_status_known == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The monitor is down, or gets no status from the directory"
          runbook: docs/operator/runbooks.md#swarmpostmonitorblind

      - alert: SwarmpostNodeDown
        expr: >-
          max by (instance) (up{job="swarmpost"}) == 0
          or max by (instance) (label_replace(swarmpost_node_up, "instance", "$1", "node", "(.*)")) == 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has not answered for 10 minutes"
          runbook: docs/operator/runbooks.md#swarmpostnodedown

      - alert: SwarmpostNodeNotReady
        expr: >-
          swarmpost_ready == 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is running but cannot serve"
          runbook: docs/operator/runbooks.md#swarmpostnodenotready

      - alert: SwarmpostSendsRefused
        expr: >-
          sum(rate(swarmpost_member_refused_no_quorum_total[2m])) > 0
        for: 3m
        labels:
          severity: critical
        annotations:
          summary: "A swarm has no quorum, and is refusing mail"
          runbook: docs/operator/runbooks.md#swarmpostsendsrefused

      - alert: SwarmpostShardWaiting
        expr: >-
          swarmpost_copies_waiting > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} holds shards that cannot go on"
          runbook: docs/operator/runbooks.md#swarmpostshardwaiting

      - alert: SwarmpostDiskLow
        expr: >-
          swarmpost_data_free_bytes < 2e9
          or predict_linear(swarmpost_data_free_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has under 2 GB free, or will be full within a day"
          runbook: docs/operator/runbooks.md#swarmpostdisklow

      - alert: SwarmpostDiskFull
        expr: >-
          swarmpost_replica_disk_full > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot write"
          runbook: docs/operator/runbooks.md#swarmpostdiskfull

      - alert: SwarmpostDiskFailing
        expr: >-
          increase(swarmpost_replica_disk_failures_total[1h]) > 0
          or increase(swarmpost_replica_entries_repaired_total[1h]) > 0
          or swarmpost_replica_damaged_entries > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has failed writes or damaged records"
          runbook: docs/operator/runbooks.md#swarmpostdiskfailing

      - alert: SwarmpostClockWrong
        expr: >-
          abs(swarmpost_wall_clock_seconds - timestamp(swarmpost_wall_clock_seconds)) > 120
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} and Prometheus disagree about the time"
          runbook: docs/operator/runbooks.md#swarmpostclockwrong

      - alert: SwarmpostDirectoryDown
        expr: >-
          max(swarmpost_directory_leader) == 0
          or quantile(0.5, swarmpost_directory_silent_seconds) > 120
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The directory has no leader, or most nodes cannot reach it"
          runbook: docs/operator/runbooks.md#swarmpostdirectorydown

      - alert: SwarmpostNodeOverloaded
        expr: >-
          rate(swarmpost_busy_microseconds_total[5m]) / 1e6 > 0.5
          or rate(swarmpost_member_refused_busy_total[5m]) > 1
          or rate(swarmpost_guard_onions_pushed_back_total[5m]) > 10
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is near its limit, or is pushing requests back"
          runbook: docs/operator/runbooks.md#swarmpostnodeoverloaded

      - alert: SwarmpostCopySetAside
        expr: >-
          swarmpost_replica_copies_set_aside > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has set a log aside"
          runbook: docs/operator/runbooks.md#swarmpostcopysetaside

      - alert: SwarmpostLogUnread
        expr: >-
          increase(swarmpost_log_lines_dropped_total[10m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is dropping log lines"
          runbook: docs/operator/runbooks.md#swarmpostlogunread
