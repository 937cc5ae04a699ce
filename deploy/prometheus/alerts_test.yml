# Run with: promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a leaderless group alerts, and a follower of a healthy group does not
    interval: 1m
    input_series:
      - {series: 'egressgate_raft_is_leader{group="a",instance="0"}', values: "1x10"}
      - {series: 'egressgate_raft_is_leader{group="a",instance="1"}', values: "0x10"}
      - {series: 'egressgate_raft_is_leader{group="b",instance="2"}', values: "0x10"}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="EgressgateNoLeader",group="b"}', value: 1}]
  - name: a stalled witness quorum alerts, and a growing log that is always slightly ahead does not
    interval: 1m
    input_series:
      - {series: 'egressgate_log_size{instance="growing"}', values: "10+10x20"}
      - {series: 'egressgate_log_witnessed_size{instance="growing"}', values: "5+10x20"}
      - {series: 'egressgate_log_size{instance="stalled"}', values: "10x20"}
      - {series: 'egressgate_log_witnessed_size{instance="stalled"}', values: "5x20"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 18m
        exp_samples: [{labels: '{alertname="EgressgateCheckpointNotWitnessed",instance="stalled"}', value: 1}]
  - name: a model log without a version and a gate without a period do not alert
    interval: 1h
    input_series:
      - {series: 'egressgate_model_version_timestamp_seconds{instance="new"}', values: "0x220"}
      - {series: 'egressgate_model_version_timestamp_seconds{instance="old"}', values: "1x220"}
      - {series: 'egressgate_rho_spent{instance="new"}', values: "0x220"}
      - {series: 'egressgate_rho_cap{instance="new"}', values: "0x220"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 9d
        exp_samples: [{labels: '{alertname="EgressgateMergeOverdue",instance="old"}', value: 1}]
  - name: entries that stay unreadable alert, even if the mirror supplies them, and a short gap does not
    interval: 1m
    input_series:
      - {series: 'egressgate_audit_unread_entries{instance="unread"}', values: "40x15"}
      - {series: 'egressgate_audit_stale_views{instance="unread"}', values: "0x15"}
      - {series: 'egressgate_audit_unread_entries{instance="mirrored"}', values: "0x15"}
      - {series: 'egressgate_audit_stale_views{instance="mirrored"}', values: "1x15"}
      - {series: 'egressgate_audit_unread_entries{instance="brief"}', values: "40x6 0 40x7"}
      - {series: 'egressgate_audit_stale_views{instance="brief"}', values: "1x6 0 1x7"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="EgressgateEntriesUnreadable",instance="unread"}', value: 1}
          - {labels: '{alertname="EgressgateEntriesUnreadable",instance="mirrored"}', value: 1}
