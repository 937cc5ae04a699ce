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
  - name: uploads that bypass failing ingest nodes alert, as do an accumulator's failed flush and lost rows
    interval: 1m
    input_series:
      - {series: 'egressgate_shard_uploaded_bytes_total{instance="shard"}', values: "0+100x20"}
      - {series: 'egressgate_ingest_uploaded_bytes_total{instance="ingest"}', values: "0+1x20"}
      - {series: 'egressgate_ingest_failed_calls_total{instance="ingest"}', values: "0+5x20"}
      - {series: 'egressgate_accumulator_flush_failed{instance="accumulator"}', values: "1x20"}
      - {series: 'egressgate_accumulator_discarded_units_total{instance="accumulator"}', values: "0x5 3x15"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="EgressgateIngestBypassed"}', value: 1}
          - {labels: '{alertname="EgressgateIngestCallsFailing"}', value: 1}
          - {labels: '{alertname="EgressgateAccumulatorFlushFailing"}', value: 1}
          - {labels: '{alertname="EgressgateAccumulatorRowsLost"}', value: 1}
  - name: uploads to a vendor without ingest nodes do not alert
    interval: 1m
    input_series:
      - {series: 'egressgate_shard_uploaded_bytes_total{instance="shard"}', values: "0+100x20"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
  - name: a shard alerts when no replica is ready, and not when one is cut off
    interval: 1m
    input_series:
      - {series: 'egressgate_ready{group="a",instance="0"}', values: "1x10"}
      - {series: 'egressgate_ready{group="a",instance="1"}', values: "0x10"}
      - {series: 'egressgate_ready{group="b",instance="2"}', values: "0x10"}
      - {series: 'egressgate_shard_is_verified{group="a",instance="0"}', values: "1x10"}
      - {series: 'egressgate_shard_is_verified{group="a",instance="1"}', values: "1x10"}
      - {series: 'egressgate_shard_is_verified{group="b",instance="2"}', values: "1x10"}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="EgressgateShardNoQuorum",group="b"}', value: 1}]
  - name: a group alerts once if it waits for a member, and warns if it has excluded one
    interval: 1m
    input_series:
      - {series: 'egressgate_awaited_members{group="a",instance="0"}', values: "1x20"}
      - {series: 'egressgate_awaited_members{group="a",instance="1"}', values: "1x20"}
      - {series: 'egressgate_awaited_members{group="b",instance="2"}', values: "0x20"}
      - {series: 'egressgate_excluded_members{group="b",instance="2"}', values: "1x20"}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="EgressgateGroupAwaitsMember",group="a"}', value: 1}
          - {labels: '{alertname="EgressgateMemberExcluded",group="b"}', value: 1}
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
  - name: the smaller sizes of a successor log do not alert
    interval: 1m
    input_series:
      - {series: 'egressgate_log_size{instance="0"}', values: "100x70 5x20"}
      - {series: 'egressgate_log_witnessed_size{instance="0"}', values: "100x70 5x20"}
      - {series: 'egressgate_log_delivered_size{instance="0"}', values: "100x70 5x20"}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 75m
        exp_samples: []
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
  - name: a candidate alerts while it stays undecided
    interval: 1h
    input_series:
      - {series: 'egressgate_model_candidate_timestamp_seconds{instance="decided"}', values: "1x48 0x72"}
      - {series: 'egressgate_model_candidate_timestamp_seconds{instance="undecided"}', values: "1x120"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 3d
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 5d
        exp_samples: [{labels: '{alertname="EgressgateCandidateUndecided",instance="undecided"}', value: 1}]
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
  - name: a releaser whose attempts keep failing alerts, and one that failed once does not
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_consecutive_failures{instance="once"}', values: "0 1x5 0x5"}
      - {series: 'egressgate_releaser_consecutive_failures{instance="failing"}', values: "0 1 2x10"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="EgressgateReleaserFailing",instance="failing"}', value: 1}
  - name: a releaser that finishes no attempt alerts, and one between attempts does not
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_attempt_age_seconds{instance="idle"}', values: "0+60x59 0+60x59 0+60x59 0+60x59"}
      - {series: 'egressgate_releaser_retry_interval_seconds{instance="idle"}', values: "3600x240"}
      - {series: 'egressgate_releaser_attempt_age_seconds{instance="hung"}', values: "0+60x240"}
      - {series: 'egressgate_releaser_retry_interval_seconds{instance="hung"}', values: "3600x240"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 170m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 200m
        exp_samples:
          - {labels: '{alertname="EgressgateReleaserSilent",instance="hung"}', value: 1}
  - name: a releaser that is killed in each attempt alerts, and one that restarts between attempts does not
    interval: 5m
    input_series:
      - {series: 'process_start_time_seconds{instance="killed"}', values: "0x11 1x11 2x11 3x11"}
      - {series: 'egressgate_releaser_attempts_total{instance="killed"}', values: "9x11 0x35"}
      - {series: 'process_start_time_seconds{instance="upgraded"}', values: "0x11 1x11 2x23"}
      - {series: 'egressgate_releaser_attempts_total{instance="upgraded"}', values: "9x11 0x5 1x5 0x23"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 200m
        exp_samples:
          - {labels: '{alertname="EgressgateReleaserRestarting",instance="killed"}', value: 1}
  - name: a held-back day alerts at once, until it is repaired
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_days_held_back{instance="a"}', values: "0 1x5 0x5"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="EgressgateDayHeldBack",instance="a"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
  - name: a day without a marker and a refused day alert only if that lasts
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_days_incomplete{instance="late"}', values: "1x60 0x1440"}
      - {series: 'egressgate_releaser_days_incomplete{instance="absent"}', values: "1x1500"}
      - {series: 'egressgate_releaser_days_waiting{instance="paused"}', values: "1x1500"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="EgressgateDayIncomplete",instance="absent"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="EgressgateDayIncomplete",instance="absent"}', value: 1}
          - {labels: '{alertname="EgressgateDayWaiting",instance="paused"}', value: 1}
  - name: one skipped row or warning alerts for a day, and a null value does not
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_skipped_total{instance="skipped",cause="display_format"}', values: "0x5 1x1500"}
      - {series: 'egressgate_releaser_skipped_total{instance="clean",cause="display_format"}', values: "0x1500"}
      - {series: 'egressgate_releaser_skipped_total{instance="clean",cause="null_value"}', values: "0x5 9x1500"}
      - {series: 'egressgate_releaser_skipped_total{instance="clean",cause="duplicate_row"}', values: "0x5 9x1500"}
      - {series: 'egressgate_releaser_warnings_total{instance="warned"}', values: "0x5 1x1500"}
      - {series: 'egressgate_releaser_warnings_total{instance="clean"}', values: "0x1500"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 23h
        exp_samples:
          - {labels: '{alertname="EgressgateRowsSkipped",instance="skipped"}', value: 1}
          - {labels: '{alertname="EgressgateOutcomeWarning",instance="warned"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: []
  - name: counts from before the first scrape of a new or restarted releaser alert for a day
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_skipped_total{instance="new",cause="non_finite"}', values: "_x1500 9x1600"}
      - {series: 'egressgate_releaser_warnings_total{instance="new"}', values: "_x1500 1x1600"}
      - {series: 'egressgate_releaser_skipped_total{instance="restarted",cause="non_finite"}', values: "9x3100"}
      - {series: 'egressgate_releaser_warnings_total{instance="restarted"}', values: "1x3100"}
      - {series: 'process_start_time_seconds{instance="restarted"}', values: "0x1500 90000x1600"}
      - {series: 'egressgate_releaser_skipped_total{instance="old",cause="non_finite"}', values: "9x30 _x200 9x2900"}
      - {series: 'egressgate_releaser_warnings_total{instance="old"}', values: "1x30 _x200 1x2900"}
      - {series: 'process_start_time_seconds{instance="old"}', values: "0x30 _x200 0x2900"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples:
          - {labels: '{alertname="EgressgateRowsSkipped",instance="new"}', value: 1}
          - {labels: '{alertname="EgressgateOutcomeWarning",instance="new"}', value: 1}
          - {labels: '{alertname="EgressgateRowsSkipped",instance="restarted"}', value: 1}
          - {labels: '{alertname="EgressgateOutcomeWarning",instance="restarted"}', value: 1}
      - {expr: ALERTS, eval_time: 50h, exp_samples: []}
  - name: an expired day, and one that changed after it was sent, alert at once
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_days_expired{instance="a"}', values: "1x5 0x5"}
      - {series: 'egressgate_releaser_days_changed{instance="b"}', values: "1x5 0x5"}
      - {series: 'egressgate_releaser_days_partial{instance="c"}', values: "1x5 0x5"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="EgressgateDayExpired",instance="a"}', value: 1}
          - {labels: '{alertname="EgressgateDayChanged",instance="b"}', value: 1}
          - {labels: '{alertname="EgressgateDayPartial",instance="c"}', value: 1}
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
  - name: reading alerts above half of the lead time
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_read_seconds{instance="quick"}', values: "899x5"}
      - {series: 'egressgate_releaser_lead_seconds{instance="quick"}', values: "1800x5"}
      - {series: 'egressgate_releaser_read_seconds{instance="slow"}', values: "901x5"}
      - {series: 'egressgate_releaser_lead_seconds{instance="slow"}', values: "1800x5"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="EgressgateReadingSlow",instance="slow"}', value: 1}
  - name: a refused credential alerts, and an old refusal does not
    interval: 1m
    input_series:
      - {series: 'egressgate_refused_credentials_total{instance="recent"}', values: "0x80 1x10"}
      - {series: 'egressgate_refused_credentials_total{instance="old"}', values: "0x5 3x85"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 90m
        exp_samples: [{labels: '{alertname="EgressgateCredentialRefused",instance="recent"}', value: 1}]
  - name: a weakened policy alerts for three days, and one that was never weakened does not
    interval: 1h
    input_series:
      - {series: 'egressgate_audit_policy_weakened_timestamp_seconds{instance="weakened"}', values: "0 3600x99"}
      - {series: 'egressgate_audit_policy_weakened_timestamp_seconds{instance="unchanged"}', values: "0x100"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 72h
        exp_samples: [{labels: '{alertname="EgressgatePolicyWeakened",instance="weakened"}', value: 1}]
      - {expr: ALERTS, eval_time: 74h, exp_samples: []}
  - name: overdue deliveries alert, and releases in flight do not
    interval: 1m
    input_series:
      - {series: 'egressgate_audit_deliveries_overdue{instance="overdue"}', values: "0x5 1x5"}
      - {series: 'egressgate_audit_deliveries_overdue{instance="busy"}', values: "0x11"}
      - {series: 'egressgate_audit_undelivered_releases{instance="busy"}', values: "40x11"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="EgressgateReleasesUndelivered",instance="overdue"}', value: 1}]
  - name: a client certificate alerts within 30 days of its expiry, and so does a failed reload
    interval: 1h
    input_series:
      - {series: 'egressgate_certificate_expiry_timestamp_seconds{instance="auditor"}', values: "2600000x5"}
      - {series: 'egressgate_certificate_expiry_timestamp_seconds{instance="releaser"}', values: "2700000x5"}
      - {series: 'egressgate_certificate_reload_failed{instance="auditor"}', values: "0 0 1x3"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="EgressgateCertificateExpiring",instance="auditor"}', value: 1}
          - {labels: '{alertname="EgressgateCertificateReloadFailed",instance="auditor"}', value: 1}
  - name: a spent lifetime cap alerts from a gate and from an auditor
    interval: 1m
    input_series:
      - {series: 'egressgate_is_lifetime_cap_spent{instance="gate"}', values: "1x2"}
      - {series: 'egressgate_is_lifetime_cap_spent{instance="releasing"}', values: "0x2"}
      - {series: 'egressgate_audit_lifetime_cap_spent{instance="auditor"}', values: "1x2"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="EgressgateLifetimeCapSpent",instance="gate"}', value: 1}
          - {labels: '{alertname="EgressgateLifetimeCapSpent",instance="auditor"}', value: 1}
  - name: missing sites alert, unless only a lagging replica counts them
    interval: 1m
    input_series:
      - {series: 'egressgate_shard_missing_sites{group="shard-0",instance="a"}', values: "2x20"}
      - {series: 'egressgate_shard_missing_sites{group="shard-0",instance="b"}', values: "2x20"}
      - {series: 'egressgate_shard_missing_sites{group="shard-1",instance="c"}', values: "9x20"}
      - {series: 'egressgate_shard_missing_sites{group="shard-1",instance="d"}', values: "0x20"}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="EgressgateSitesMissing",group="shard-0"}', value: 1}]
  - name: a missing payload file alerts, but an upload does not
    interval: 1m
    input_series:
      - {series: 'egressgate_shard_missing_files{instance="stuck"}', values: "1x70"}
      - {series: 'egressgate_shard_missing_files{instance="uploading"}', values: "0x60 1x9"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="EgressgatePayloadFilesMissing",instance="stuck"}', value: 1}]
  - name: a store that keeps failing alerts, but one failed upload does not
    interval: 1m
    input_series:
      - {series: 'egressgate_shard_failed_object_writes_total{group="shard-0",instance="a"}', values: "0+3x10"}
      - {series: 'egressgate_shard_failed_object_writes_total{group="shard-1",instance="b"}', values: "0x2 1x7"}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="EgressgatePayloadStoreFailing",group="shard-0"}', value: 1}]
  - name: a stalled erasure alerts, but a compaction does not
    interval: 1m
    input_series:
      - {series: 'egressgate_shard_pending_erasures{instance="full"}', values: "1x40"}
      - {series: 'egressgate_shard_pending_erasures{instance="compacting"}', values: "0x35 1x4"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="EgressgateErasurePending",instance="full"}', value: 1}]
  - name: refused sites alert, even if a restarted replica counts none
    interval: 1m
    input_series:
      - {series: 'egressgate_shard_refused_sites{group="shard-0",instance="a"}', values: "1x10"}
      - {series: 'egressgate_shard_refused_sites{group="shard-0",instance="b"}', values: "0x10"}
      - {series: 'egressgate_shard_refused_sites{group="shard-1",instance="c"}', values: "0x10"}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="EgressgateSitesRefused",group="shard-0"}', value: 1}]
  - name: counts from before the first scrape of a restarted node alert for an hour
    interval: 1m
    input_series:
      - {series: 'egressgate_raft_damage_detections_total{instance="restarted"}', values: "1x200"}
      - {series: 'egressgate_refused_credentials_total{instance="restarted"}', values: "1x200"}
      - {series: 'process_start_time_seconds{instance="restarted"}', values: "0x119 7200x80"}
      - {series: 'egressgate_raft_damage_detections_total{instance="repaired"}', values: "1x119 0x80"}
      - {series: 'process_start_time_seconds{instance="repaired"}', values: "0x119 7200x80"}
      - {series: 'egressgate_shard_damaged_records{instance="stopped"}', values: "1x9 _x110 2x80"}
      - {series: 'egressgate_shard_conflicts_total{instance="stopped"}', values: "0x9 _x110 1x80"}
      - {series: 'egressgate_shard_damaged_records{instance="unchanged"}', values: "1x9 _x110 1x80"}
      - {series: 'egressgate_shard_conflicts_total{instance="unchanged"}', values: "1x9 _x110 1x80"}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="EgressgateStorageDamage",instance="restarted"}', value: 1}
          - {labels: '{alertname="EgressgateCredentialRefused",instance="restarted"}', value: 1}
          - {labels: '{alertname="EgressgateStorageDamage",instance="stopped"}', value: 1}
          - {labels: '{alertname="EgressgateMirrorConflict",instance="stopped"}', value: 1}
      - {expr: ALERTS, eval_time: 190m, exp_samples: []}
  - name: counts from before the first scrape of a releaser that was stopped for over a day alert
    interval: 1m
    input_series:
      - {series: 'egressgate_releaser_skipped_total{instance="a",cause="non_finite"}', values: "0x9 _x1490 9x90"}
      - {series: 'egressgate_releaser_warnings_total{instance="a"}', values: "0x9 _x1490 1x90"}
      - {series: 'process_start_time_seconds{instance="a"}', values: "0x9 _x1490 90000x90"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples:
          - {labels: '{alertname="EgressgateRowsSkipped"}', value: 1}
          - {labels: '{alertname="EgressgateOutcomeWarning"}', value: 1}
