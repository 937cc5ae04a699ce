# An example for one site. The rules need the job name to start with "egressgate", and a `group` label that
# the members of one replica group share.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: egressgate
    scrape_interval: 15s
    static_configs:
      - targets: ["acme-gate-0:7402", "acme-gate-1:7402", "acme-gate-2:7402"]
        labels: {group: acme-gate}
      - targets: ["127.0.0.1:7409"]
        labels: {group: acme-auditor}
      - targets: ["127.0.0.1:7408"]  # schedule.metrics_listen in releaser.toml
        labels: {group: acme-releaser}
