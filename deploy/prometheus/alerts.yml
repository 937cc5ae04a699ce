# increase() and delta() miss what a process counted before its first scrape. A count that a restart resets therefore
# also alerts while the process is new, and a stored count is also compared with its last value before the downtime.
groups:
  - name: egressgate-integrity
    rules:
      - alert: EgressgateAuditViolation
        expr: egressgate_audit_violations > 0
        labels: {severity: critical}
        annotations:
          summary: "The auditor found a violation. Keep its state directory and run `egressgate audit --export`."
          runbook_url: docs/runbooks.md#an-audit-reports-a-violation
      - alert: EgressgateEntriesUnreadable
        expr: egressgate_audit_unread_entries + egressgate_audit_stale_views > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Entries exist that their log has not served for 10 minutes. `egressgate audit` names the log."
          runbook_url: docs/runbooks.md#an-audit-is-incomplete-or-warns
      - alert: EgressgateWitnessConflict
        expr: egressgate_witness_conflicts > 0
        labels: {severity: critical}
        annotations:
          summary: "A log presented two inconsistent checkpoints to this witness."
          runbook_url: docs/runbooks.md#an-audit-reports-a-violation
      - alert: EgressgateMirrorConflict
        expr: >
          increase(egressgate_shard_conflicts_total[1h]) > 0
          or egressgate_shard_conflicts_total > last_over_time(egressgate_shard_conflicts_total[7d] offset 1h)
        labels: {severity: critical}
        annotations:
          summary: "A gate delivered entries that conflict with its mirror."
          runbook_url: docs/runbooks.md#an-audit-reports-a-violation
      - alert: EgressgateLogHalted
        expr: egressgate_is_halted == 1 or egressgate_is_awaiting_recovery == 1
        labels: {severity: critical}
        annotations:
          summary: "The log signs nothing until its owner recovers it. The node's log gives the reason."
          runbook_url: docs/runbooks.md#the-gate-is-halted
      - alert: EgressgatePolicyWeakened
        # The time is the log's, so a change during the auditor's downtime alerts too.
        expr: time() - (egressgate_audit_policy_weakened_timestamp_seconds > 0) < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The owner's key weakened the policy. `egressgate audit` shows the old and new values."
          runbook_url: docs/runbooks.md#an-audit-reports-a-violation
      - alert: EgressgateReleasesUndelivered
        expr: egressgate_audit_deliveries_overdue == 1
        labels: {severity: warning}
        annotations:
          summary: "Releases logged over an hour ago have no receipt. Check the path from the gate to its shard."
          runbook_url: docs/runbooks.md#releases-are-delayed
      - alert: EgressgateCredentialRefused
        expr: >
          increase(egressgate_refused_credentials_total[1h]) > 0
          or egressgate_refused_credentials_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "A client's certificate was invalid, revoked or of a forbidden role. The node's log says which."
          runbook_url: docs/runbooks.md#a-certificate-is-refused
      - alert: EgressgateAuditWarning
        expr: egressgate_audit_warnings > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The auditor has a warning, such as a gap in a send journal."
          runbook_url: docs/runbooks.md#an-audit-is-incomplete-or-warns
      - alert: EgressgateAuditorUpgradeNeeded
        expr: egressgate_audit_state_upgrade_needed == 1
        labels: {severity: warning}
        annotations:
          summary: "The log uses a format that this auditor cannot verify."
          runbook_url: docs/runbooks.md#an-audit-is-incomplete-or-warns
      - alert: EgressgateAuditorStalled
        expr: increase(egressgate_audit_polls_total[10m]) == 0 or egressgate_audit_state_lagging == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The auditor has no current view of the log."
          runbook_url: docs/runbooks.md#an-audit-is-incomplete-or-warns
      - alert: EgressgateStorageDamage
        expr: >
          increase(egressgate_raft_damage_detections_total[1h]) > 0
          or egressgate_raft_damage_detections_total > 0 and time() - process_start_time_seconds < 3600
          or egressgate_witness_damaged_records > 0
          or delta(egressgate_shard_damaged_records[1h]) > 0
          or egressgate_shard_damaged_records > last_over_time(egressgate_shard_damaged_records[7d] offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "Stored data failed its checksum. Check the disk."
          runbook_url: docs/runbooks.md#a-node-is-down
  - name: egressgate-availability
    rules:
      - alert: EgressgateNodeDown
        expr: up{job=~"egressgate.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node is down. Run `node check-stop` before you reboot another member of its group."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateNoLeader
        expr: max by (job, group) (egressgate_raft_is_leader) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The group has no leader, so it accepts nothing."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateShardNoQuorum
        expr: max by (job, group) (egressgate_ready and on (job, instance) egressgate_shard_is_verified) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No replica of the shard reaches a verified majority, so it accepts nothing."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateGroupAwaitsMember
        expr: max by (job, group) (egressgate_awaited_members) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The running replicas have rebooted or are excluded, and wait for one that is down. Start it, or run `egressgate node exclude NODE --disks-not-restored` if no disk was restored."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateMemberExcluded
        expr: max by (job, group) (egressgate_excluded_members) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The group has excluded a silent member, and tolerates one failure fewer until that returns or is replaced."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateReplicaUnverified
        expr: egressgate_raft_is_verified == 0 or egressgate_shard_is_verified == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The replica was rebooted or restored, and waits until every included member of its group is up."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateNodeNotReady
        expr: egressgate_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node is running but cannot serve."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgatePeerUnreachable
        expr: egressgate_peers_connected < egressgate_peers_configured
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The replica has no link to a peer."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateFrequentElections
        expr: delta(egressgate_raft_term[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The group changed its term more than 5 times in 15 minutes."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateCheckpointNotWitnessed
        expr: egressgate_log_size offset 15m > egressgate_log_witnessed_size and min_over_time((egressgate_log_size - egressgate_log_witnessed_size)[15m:1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Entries logged 15 minutes ago still have no witness quorum."
          runbook_url: docs/runbooks.md#releases-are-delayed
      - alert: EgressgateDeliveryDelayed
        expr: egressgate_log_witnessed_size offset 1h > egressgate_log_delivered_size and min_over_time((egressgate_log_witnessed_size - egressgate_log_delivered_size)[1h:1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Entries witnessed an hour ago have not reached the aggregator."
          runbook_url: docs/runbooks.md#releases-are-delayed
      - alert: EgressgateLogDelayed
        expr: egressgate_is_delayed == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "New entries wait, for example for clocks to agree. The node's log gives the reason."
          runbook_url: docs/runbooks.md#releases-are-delayed
      - alert: EgressgateOverloaded
        expr: increase(egressgate_http_overload_rejections_total[5m]) > 0 or min_over_time(egressgate_http_queued_requests[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node has been queueing or refusing requests for longer than a nightly burst lasts."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateIngestCallsFailing
        expr: increase(egressgate_ingest_failed_calls_total[15m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "The ingest node reaches no replica of a group, or the replicas refuse its certificate."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateIngestBypassed
        expr: sum(increase(egressgate_shard_uploaded_bytes_total[1h])) > sum(increase(egressgate_ingest_uploaded_bytes_total[1h]))
        labels: {severity: warning}
        annotations:
          summary: "The shards' replicas take more uploads than the ingest nodes do."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateWorkersRestarting
        expr: increase(egressgate_worker_restarts_total[1h]) > 2
        labels: {severity: warning}
        annotations:
          summary: "The node's workers keep dying or hanging. Its log has their exit codes."
          runbook_url: docs/runbooks.md#a-node-is-down
      - alert: EgressgateModelLogNotMirrored
        expr: egressgate_model_log_has_mirror == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The model log has no second copy. Run `egressgate model recover` in the vendor's directory."
          runbook_url: docs/runbooks.md#the-model-log-is-halted
      - alert: EgressgateSitesMissing
        # A replica that is catching up counts too many, so the lowest count of each shard decides.
        expr: min by (job, group) (egressgate_shard_missing_sites) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The nightly delivery of {{ $value }} sites is overdue. egressgate fleet status names them."
          runbook_url: docs/runbooks.md#sites-are-missing
      - alert: EgressgateSitesRefused
        # A replica counts only its own refusals since its start, so the highest count of each shard decides.
        expr: max by (job, group) (egressgate_shard_refused_sites) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The shard refuses {{ $value }} sites for their quota or its free space. egressgate fleet status names them."
          runbook_url: docs/runbooks.md#sites-are-missing
      - alert: EgressgatePayloadFilesMissing
        # A shard also counts the files that are still being uploaded.
        expr: egressgate_shard_missing_files > 0 or egressgate_log_missing_payloads > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} payload files. Start its peers, and check its free space."
          runbook_url: docs/runbooks.md#a-payload-is-lost
      - alert: EgressgatePayloadStoreFailing
        # Gates repeat a refused upload within seconds, at any replica.
        expr: sum by (group) (increase(egressgate_shard_failed_object_writes_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The object store of {{ $labels.group }} refuses uploads, so receipts wait. The replicas' logs name the cause."
          runbook_url: docs/runbooks.md#the-payload-store-fails
      - alert: EgressgateErasurePending
        expr: egressgate_shard_pending_erasures > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still holds erased payloads of {{ $value }} sites. It needs free space for a second mirrors.log."
          runbook_url: docs/runbooks.md#an-erasure-is-pending
      - alert: EgressgateMergeOverdue
        expr: time() - (egressgate_model_version_timestamp_seconds > 0) > 8 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The newest model version is more than 8 days old."
          runbook_url: docs/runbooks.md#a-merge-is-overdue
      - alert: EgressgateCandidateUndecided
        expr: time() - (egressgate_model_candidate_timestamp_seconds > 0) > 4 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A candidate is more than 4 days old, and the next merge waits for its decision."
          runbook_url: docs/runbooks.md#a-merge-is-overdue
  - name: egressgate-releaser
    rules:
      - alert: EgressgateReleaserFailing
        expr: egressgate_releaser_consecutive_failures >= 2
        labels: {severity: critical}
        annotations:
          summary: "The releaser's last two attempts had errors. Its log gives the reason."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateReleaserSilent
        expr: egressgate_releaser_attempt_age_seconds > 3 * egressgate_releaser_retry_interval_seconds
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The releaser has finished no attempt for three retry intervals. Its storage may hang."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateReleaserRestarting
        # Each restart resets the other gauges. The second condition is for intervals of up to a day.
        expr: >-
          changes(process_start_time_seconds[4h]) >= 3 and last_over_time(egressgate_releaser_attempts_total[5m]) == 0
          or changes(process_start_time_seconds[3d]) >= 2 and max_over_time(egressgate_releaser_attempts_total[3d]) == 0
        labels: {severity: critical}
        annotations:
          summary: "The releaser keeps restarting before an attempt ends, so it sends no day. It may exceed its memory."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateDayHeldBack
        expr: egressgate_releaser_days_held_back > 0
        labels: {severity: critical}
        annotations:
          summary: "A day has no manifest, cannot be read, or changed while it waited; see the releaser's log. If its _SUCCESS is empty, run `egressgate outcomes seal`, or set completion = \"success-file\"."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateDayIncomplete
        expr: egressgate_releaser_days_incomplete > 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "A due day has no _SUCCESS marker from OutcomeWriter or `egressgate outcomes seal`. A day without outcomes needs one too."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateDayWaiting
        expr: egressgate_releaser_days_waiting > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The budget or the owner's policy refuses a completed day. It expires after catch_up_days."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateDayExpired
        expr: egressgate_releaser_days_expired > 0
        labels: {severity: critical}
        annotations:
          summary: "A day passed catch_up_days without a release. Run egressgate release for it, or remove its directory."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateDayPartial
        expr: egressgate_releaser_days_partial > 0
        labels: {severity: warning}
        annotations:
          summary: "A day has a release of only some queries. Run egressgate release for it."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateDayChanged
        expr: egressgate_releaser_days_changed > 0
        labels: {severity: warning}
        annotations:
          summary: "Files were added to a day, or replaced, after it was sent. Its release lacks their rows."
          runbook_url: docs/runbooks.md#a-days-rows-look-wrong
      - alert: EgressgateRowsSkipped
        # Clean data has null values, unlisted categories and repeated rows too. A query with nothing else gives a warning.
        # increase() misses what was counted before the first scrape of a new series or of a restarted process.
        expr: >
          egressgate_releaser_skipped_total{cause!~"null_value|unlisted_category|duplicate_row"} > 0 unless (
            count_over_time(egressgate_releaser_skipped_total[7d] offset 1d)
            unless ignoring (cause) time() - process_start_time_seconds < 86400
          ) or increase(egressgate_releaser_skipped_total{cause!~"null_value|unlisted_category|duplicate_row"}[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The releaser met unusable or ambiguous rows ({{ $labels.cause }}), and still releases the day. Its log has the remedy."
          runbook_url: docs/runbooks.md#a-days-rows-look-wrong
      - alert: EgressgateOutcomeWarning
        expr: >
          egressgate_releaser_warnings_total > 0 unless (
            count_over_time(egressgate_releaser_warnings_total[7d] offset 1d)
            unless time() - process_start_time_seconds < 86400
          ) or increase(egressgate_releaser_warnings_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A day's outcomes look wrong, such as a query without rows. The releaser's log says why."
          runbook_url: docs/runbooks.md#a-days-rows-look-wrong
      - alert: EgressgateReadingSlow
        expr: egressgate_releaser_read_seconds > egressgate_releaser_lead_seconds / 2
        labels: {severity: warning}
        annotations:
          summary: "Reading takes more than half of the lead time. Raise retry_interval_seconds."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateAccumulatorFlushFailing
        expr: egressgate_accumulator_flush_failed == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The accumulator cannot write its summed part, so trainers' flushes fail."
          runbook_url: docs/runbooks.md#a-day-is-not-released
      - alert: EgressgateAccumulatorRowsLost
        expr: >
          increase(egressgate_accumulator_discarded_units_total[1h]) > 0
          or egressgate_accumulator_discarded_units_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "A seal or a second accumulator has cost rows that were not flushed."
          runbook_url: docs/runbooks.md#a-day-is-not-released
  - name: egressgate-upkeep
    rules:
      - alert: EgressgateCertificateExpiring
        expr: egressgate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate expires within 30 days. Run `renew-certificates` and reload."
          runbook_url: docs/runbooks.md#a-certificate-is-refused
      - alert: EgressgateCertificateReloadFailed
        expr: egressgate_certificate_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "The TLS files are invalid. The node uses the previous ones and would not restart."
          runbook_url: docs/runbooks.md#a-certificate-is-refused
      - alert: EgressgateBudgetExhausted
        expr: egressgate_rho_spent / (egressgate_rho_cap > 0) > 0.99
        labels: {severity: info}
        annotations:
          summary: "More than 99% of the period's privacy budget is spent."
          runbook_url: docs/runbooks.md#the-budget-is-spent
      - alert: EgressgateLifetimeCapSpent
        expr: egressgate_is_lifetime_cap_spent == 1 or egressgate_audit_lifetime_cap_spent == 1
        labels: {severity: critical}
        annotations:
          summary: "The lifetime cap has no room for a full run, and never renews. Only the owner can raise it."
          runbook_url: docs/runbooks.md#the-budget-is-spent
