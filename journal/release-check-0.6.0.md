# The release check of 0.6.0

**0.6.0 has not passed this check.** In [the last seeds](#the-last-seeds), 12 of 100,000 failed, and every run of [the final load](#the-final-load-check) had findings. The README lists the bugs that stay open.
The sections are in the order of their runs. Nine small fixes followed `4d08f7bf`, on which most of the last checks ran.

A model that wrote none of the checked code ran these on real processes, five at a time, on a machine whose 32 cores had a load of 35 to 60. It found no regression, and no failure that showed only under load.

## Reproductions

At `12d4de9a`, each script ran once with its trigger, and once with each variant. The runs with `control` were not repeated.

| Known bugs of 0.5.0 | Scripts | Exit with 0 unchanged | Pass only as adapted | Variants, which all pass |
| --- | --- | --- | --- | --- |
| 1. Lost data, lost stops and overspend | 37 | 36 | 1 | 6 |
| 2. Wrong totals, wrong models and weakened privacy | 60 | 52 | 8 | 11 |
| 3. Wrong evidence and reports | 34 | 33 | 1 | 0 |
| 4. Credentials and leaks | 18 | 18 | 0 | 2 |
| 5. Crashes, hangs and dead ends | 22 | 21 | 1 | 2 |
| All | 171 | 160 | 11 | 21 |

A day that is held back, or refused as unsealed, satisfies many checks without reaching their bug. So 14 of the 160 also ran as adapted, and passed.
Two of them, `main_files_serve_named_table_on_weekdays` and `struct_unit_beside_csv_counts_twice`, had indeed passed only for that reason.

| Earlier scripts, with the adaptations | Runs | Pass |
| --- | --- | --- |
| The 203 of 0.3.0 and 0.4.0, and 8 variants | 211 | 208 |
| Scenarios, of which the two of `slow_uplink` only print | 26 | 26 |

Of the bugs that were called limits, `k09`, `k11`, `identical_export_in_partition_is_summed` and `retried-export` pass.

| Failure | Verdict |
| --- | --- |
| `k25_reboot_with_one_replica_down` | A known issue in the README |
| `k29b_two_receipt_times` | [By design](bugs/k29b_two_receipt_times.md): replicas sign their own times, and audits use one |
| `k12_unseen_rewrite_and_early_marker` with `marker` | It sets `completion = "success-file"`, and then writes the marker first, which that setting rules out. It also fails on 0.5.0. With the default, the day is held back |

`slow_uplink` to the gate sent 4.3 copies in about 6 s at 100 kB/s, as 0.5.0 does, although one copy takes 1.3 s.

### Adaptations

Each changes a step of the set-up, and no final check.

| Scripts | Adaptation |
| --- | --- |
| Those that run `releaser serve` | They declare the behaviour of 0.5.0: `equal_rows = "count"`, `ambiguous_rows = "skip"`, and a pattern that matches every unit |
| `k09`, `identical_export_in_partition_is_summed`, the scheduled cases | `equal_rows = "never"` |
| `k11` | `ambiguous_rows = "never"` |
| `struct_unit_beside_csv_counts_twice` | A pattern of one spelling. Under one that matches everything, the unit counts twice with an alert, as the manual says |
| `nested_array_gradients_are_dropped` | It declares the main table's tensors too |
| Earlier scripts that release a directory, and `main_files_serve_named_table_on_weekdays` | `--allow-unsealed` |
| `site_backup_lock_excludes_no_renewal` | Both locks of the manual, as its docstring says |
| `closed_site_fails_check_stop_for_good` | The new witness has the cluster's simulated clock. 0.5.0 released although that clock was 41 days off |
| `import_hangs_after_server_is_lost` | Packets are dropped on arrival. The original drops them in the sender's queue, and [still hangs](bugs/import_hangs_after_server_is_lost.md) |
| `proven_with_unasked_standard_witnesses` | The shard is restored instead of stopped, because a release with only standard witnesses now needs it |

## Upgrades and installation

At the same commit, all ten checks of `tests/upgrade` passed against 0.5.0. `make install` and `make demo` succeeded in a fresh clone. So did the README's quick start there, from a wheel, and from a `git+file://` URL. `make test` was left to CI.

## A second run

At `12540647`, after further fixes, the 171 scripts with their adaptations, their 21 variants and the ten upgrade checks all passed again. The rest was not repeated.

## The load check

Two independent testers (models) ran two sites on real processes under random faults, with moves, erasures and restores. A checker that shares no code with the product compared each answer with the recorded traffic.
It excuses no known bug, and is the same for both series. **Every run had findings.** Three more runs of the first series did not start, because of their output names, and were repeated.

| Series | Runs | Releases | Faults | Moves | `policy erase` | Restores of a gate, a shard and the model log |
| --- | --- | --- | --- | --- | --- | --- |
| First | 25 at `12d4de9a`, 6 at `c9737452` | 8,672 | 3,218 | 61 | 290 | 128, 38, 10 |
| Second | 12 at `2269ad09`, 2 at `dedfb5ea` with the fix below | 3,371 | 1,251 | 28 | 92 | 55, 17, 8 |

Each count is of findings, with the runs in brackets. The testers traced samples of each kind, and a script compared those of the second series with the faults and the traffic.

| Finding | First | Second | Verdict |
| --- | --- | --- | --- |
| An erased file is logged as lost | 431 (25) | 88 (12) | [Fixed in reports](bugs/refill_reports_erased_file_as_lost.md). In the second series only the entry remains, as the protocol defines it |
| A delivered and then erased release is `unconfirmed` | 255 (27) | 127 (14) | As the manual defines it. In the second series, 123 had lost a sender's journal. For 4 files, no journal had a next upload to that shard before their retention ended |
| A lost journal causes no `journal-gap` | 84 (9) | 22 (1) | [Fixed for a move](bugs/move_hides_journal_gap.md), and [open for a shard's refill](bugs/refill_hides_journal_gap.md) |
| `delivered_at` is seconds late, or moves by 1 s | 2 (1) | 10 (3) | [Open](bugs/refill_moves_delivery_time.md). Five of the ten are small payloads whose shard and gate were both restored, which was a known issue for an auditor that had not seen them |
| `delivered_at` becomes null after a move | 2 (1) | 0 | Fixed |
| `mirror-behind` without a restore | 1 (1) | 0 | Fixed |
| Unerased files are lost | 15 (1) | 0 | Both shards and then the gate lost every disk during a slow refill. The log shows the loss |
| `audit show` calls an erased file lost | 0 | 1 (1) | True, because the gate was restored too. The checker expects other words |
| Nodes that the harness itself had killed | 6 (2) | 0 | The harness was corrected |

No run noised a release twice, exceeded a cap, forked a log or merged a release twice. No load restored the witnesses together with a gate.
Of three leads, one was the time above, and one [a bug that is now fixed](bugs/restored_gate_resends_erased_payload.md). An unreadable `loss-time` stops its shard replica, as the manual says of a file whose first, middle and last pages fail, and the other two replicas still delivered.

At `3fc0b4e7`, the 171 scripts and their 21 variants passed again with the same adaptations, and so did the ten upgrade checks. `.ci/run` passed in 1,434 s.

## Changed tests

The same model reviewed each change to an existing test or oracle from `d507b9f1` to `12d4de9a`. It also ran 21 former cases, most of them expected failures, unchanged on the new code.
Three are still known issues, two only need their fleet's shard to answer, 14 pass, and the other two are marked * below.

| Change | Verdict |
| --- | --- |
| The history checker accepts the status `unconfirmed` | **Looser, without a reason.** It now reports that status for a payload that nothing erased |
| `test_failed_upload_dates_no_file_after_a_restore_that_loses_no_entry` writes the records of 0.6.0 * | **It dropped an open case,** that of records of 0.5.0. That has its expected failure again, and is in the README |
| `test_replaced_replica_key_endorses_no_successor` also rotates the log key | **It dropped the case without a rotation,** which is restored, and passes |
| `test_no_node_accepts_a_revoked_credential_again` compares roles with `>=` | **Looser, without a reason:** a misspelled role would test nothing. The equality is restored |
| `test_object_unit_in_rows_and_in_csv_counts_once` is replaced * | Accepted, for the journal's reason. Only a caller of `compute_totals` with `is_unattended` and no form still gets two units |
| The autouse fixture that ignores local latency | Accepted. No assertion changed, and one test still covers the measurement |
| `admin`: the owner accepts a lost rotation, and the operator confirms rosters | As strict. Each follows only its own refusal, and `false-accusation` still guards the first |
| `admin`: the owner renews the auditor's key | As strict, and the runbook's step. No entry had the reason: a restored gate now waits until that key has read the usage records |
| `restore`: emptied witnesses keep the rule of 0.5.0 in one phase | Accepted. It keeps a fork reachable, and unit tests cover the new rule |
| The three deleted scripts of open bugs | Each has a unit test as strict. That of `k11` needs `ambiguous_rows = "never"`, and the other settings keep expected failures |
| The deleted expected failures of restores, unsealed directories and lists of integers | As strict or stricter, and their former forms pass |
| `test_writer_takes_no_label_for_the_declared_tensors`, a closed site's deferral, the model log's rosters on a shard, the limit on erasure rules, a witness's read error, the revoked key's fork, `lost` after a refill | Each follows a deliberate change, and the journal says why |
| The releaser's tests seal their days, pass `allow_unsealed` or declare their export | Set-up only. Two expect one more warning, and `test_one_unit_never_exceeds_the_bound_in_integers` reads unattended, with the same bound |
| `derived-state/version-2.txt` gains a field | Accepted, because no release has version 2 |

## Simulators

The goal is 20,000 new `admin` seeds and 5,000 of each other simulator, without a failure. It is not met. The first runs shared a loaded machine, and used seeds from 9,000,000 up. The table counts finished batches of 50.

| Simulator | `12d4de9a` | `d28c0fa5` | `6a1381d0` | `722a634e` | Total |
| --- | --- | --- | --- | --- | --- |
| `admin` | 450 | 1,100 | 450 | 1,000 | 3,000 |
| `admin-erasure` | 100 | 250 | 0 | 100 | 450 |
| `admin-files` | 100 | 250 | 0 | 50 | 400 |
| `admin-recovery` | 100 | 250 | 0 | 100 | 450 |
| `admin-vendor` | 100 | 200 | 50 | 50 | 400 |
| `core` | 100 | 150 | 100 | 50 | 400 |
| `files` | 100 | 250 | 0 | 50 | 400 |
| `files-unknown` | 100 | 150 | 50 | 100 | 400 |
| `format-3` | 100 | 150 | 100 | 50 | 400 |
| `node` | 100 | 150 | 100 | 50 | 400 |
| `paths` | 100 | 150 | 100 | 50 | 400 |
| `restore` | 100 | 200 | 50 | 50 | 400 |
| `restore-files` | 100 | 150 | 50 | 100 | 400 |
| `rosters` | 100 | 150 | 100 | 50 | 400 |
| `shard` | 100 | 150 | 100 | 50 | 400 |
| `shard-erasure` | 100 | 150 | 100 | 50 | 400 |
| `system` | 100 | 200 | 50 | 50 | 400 |

Every failure:

| Seed | Commit | Check | Cause |
| --- | --- | --- | --- |
| `admin` 9000174 | `12d4de9a` | `healed-merge-fails` | Healing omitted the manual's step by which a closed site confirms its mirror after a restore of the model log. It now takes it |
| `files-unknown` 9170279, in an unfinished batch | `d28c0fa5` | `needless-deferral` | That new check ignored a merged file which every shard replica had since lost. Corrected |
| `admin` 9001598, 9001763 | `6a1381d0` | `healed-recover-fails` | [A product bug](bugs/recovery_and_auditor_rotation_block_each_other.md), fixed |
| `admin` 9003108, in an unfinished batch | `722a634e` | `healed-rotation-fails` | [A product bug](bugs/returning_witness_halts_recovered_gate.md), open |

From `d28c0fa5`, the runs had [the restored checks](restored-checks.md).

### Larger runs

Two runs used 320 cores. Each was ended before its slowest machines had finished the last simulators.

| Commit | First seed | `admin` | Each other `admin-*` | Each other simulator | Failures |
| --- | --- | --- | --- | --- | --- |
| `e2ed209b` | 10,000,000 | 20,000 | 5,000 | 4,875 to 5,000 | 68, of which 30 in `admin` |
| `9494c881`, after the fixes below | 11,000,000 | 20,000 | 1,000 | 475 to 975 | [3, all in `admin`, fixed since](bugs/recovery_fails_after_restores_across_roster_change.md) |

The `admin-*` simulators share the steps of `admin`, so one seed often fails in several. These are the first run's causes, and [another model reviewed](restored-checks.md) each changed check.

| Seeds, of `admin` unless named | Cause |
| --- | --- |
| 10000905, 10015538, 10016536, 10018522 | [A leader without its key never transferred](bugs/leader_without_key_never_transfers.md); fixed |
| 10001960, 10003295, 10004075, 10005029, 10014803, 10017263, 10017923, 10019768 | [The usage was read under an unwitnessed roster](bugs/recovery_cannot_read_usage_under_unwitnessed_roster.md); fixed |
| 10001324, 10015955 | The same after the witnesses lost that roster. The error now names `vendor confirm-rosters`, which healing runs |
| 10002308, 10011431, 10013252 | [No witness held the leader's key](bugs/unwitnessed_leader_key_blocks_recovery.md); fixed |
| 10008183 | [A superseded branch blocked a refill](bugs/superseded_branch_blocks_refill.md); fixed |
| 10000366, 10009047 | [An error named no remedy](bugs/denied_revocation_names_no_remedy.md); fixed, and healing follows it |
| 10001655 of `admin-files`, 10001714, 10002800, 10009468 | [`model recover` stopped the leader](bugs/model_recover_stops_leader_with_slow_clock.md); fixed |
| 10017195 | [An override reported a fork](bugs/override_of_restored_branch_reports_fork.md); fixed |
| `admin-erasure` 10004691 | [A send in a rotation's second was a violation](bugs/send_in_rotation_second_is_violation.md); fixed |
| `admin-erasure` 10002161, 10002405, 10002813 | [An incomplete audit forgot a delivery](bugs/incomplete_audit_forgets_file_delivery.md); fixed |
| `admin-erasure` 10001118, 10004977 | [An idle successor hid an erasure](bugs/idle_successor_hides_late_erase.md); fixed |
| `files` 10003182 | [A damaged index hid a loss](bugs/damaged_index_hides_payload_loss.md); now found at a replica's start |
| `restore` 10000175 | [A restore removed the successor before its report](bugs/restore_during_successor_report.md); fixed |
| 10010199 | [A shard replica's minority entry halts a recovered gate](bugs/returning_shard_replica_halts_recovered_gate.md); open |
| 10000696, 10009202, 10013603 | Healing omitted a step that the error prescribes: `vendor confirm-rosters` or `model recover` |
| 10008509 (`released-after-restore`) | The oracle's error: a killed releaser's waiting request was admitted after the recovery |
| `admin-recovery` 10000883 (`retention-lost`) | The oracle's error: the recovery restored a retention that only the auditor's copy held |
| 10012682, `admin-erasure` 10001454, 10002371 (`log-forked`) | The oracle's errors: an earlier recovery had needed the successor, or witnesses cosigned a checkpoint in flight after the restore |
| `admin-vendor` 10001770 | The oracle's error: the model log and its mirror had both lost a roster, which needs a newer backup |
| `rosters` 10000627, 10002391 | [The simulator's error](bugs/roster_simulator_rejects_witness_timeout.md) |

## The last seeds

Each run used 320 or 400 cores, and finished.

| Commit | First seed | `admin` | Other simulators | Failures |
| --- | --- | --- | --- | --- |
| `91098dca` | 12,000,000 | 10,000 | 3,000 of each of the 16 | 6 |
| `68b60fdc` | 13,000,000 | 16,000 | 4,000 of each `admin-*`, and 1,000 of `restore`, `restore-files`, `files` and `shard-erasure` | 7 |
| `4d08f7bf` | 14,000,000 | 20,000 | 5,000 of each of the 16 | 12 |
| `c1ab85b0` | 14,000,000 again | 10,000 | 5,000 of `admin-recovery`, 2,000 of `admin-erasure`, and 1,000 of `admin-vendor`, `admin-files`, `restore` and `rosters` | 8, all among those 12 |

The shrunk sequences of the third run also fail at `91098dca`.

| Seeds, of `admin` unless named | Cause |
| --- | --- |
| `admin-recovery` 12001870, 12002412, 13001081, 13003894, 14002370 | [A lost higher budget](bugs/lost_budget_understates_lifetime_spend.md); open |
| `admin-recovery` 14001801, 14004692, 14004542, 14004950 | [A successor ignores a setting that a later restore returns](bugs/successor_ignores_returned_settings.md); open |
| 14005954 | [A release in an ended generation is noised again](bugs/release_in_ended_generation_is_noised_again.md); open |
| 14006611 | [A lagging follower trusts a restored shard](bugs/lagging_follower_trusts_restored_shard.md); open |
| 871043, from a smaller run | [An override ignores a checkpoint](bugs/override_ignores_checkpoint_of_unarchived_roster.md); open |
| `admin-erasure` 12000149, 13003321 | [A former shard missed a late erasure](bugs/former_shard_misses_late_erase.md); fixed |
| 13009598 | [A replaced tree caused a successor](bugs/skipped_witnesses_revive_abandoned_tree.md); fixed |
| 13014663 | [The gate did not sign with a superseded branch's keys](bugs/successor_omits_keys_of_superseded_branch.md); fixed |
| `admin-recovery` 14001768 | [A successor omitted an audited branch](bugs/restored_witnesses_hide_audited_fork.md); fixed |
| `admin-erasure` 14002026 | [An audit called an abandoned tree a fork](bugs/unread_entries_turn_abandoned_tree_into_fork.md); fixed |
| 12009547, 12009718, 13011887, 13013279 | Healing omitted the prescribed `vendor confirm-rosters`, [in two states](bugs/healing_omits_roster_confirmation.md) and [for a restored gate](bugs/healing_omits_confirmation_for_restored_gate.md); corrected |
| `admin-recovery` 14002011, 14004632 (`log-forked`) | The oracle's error, unchanged: it omits a checkpoint that was sent to stopped witnesses and cosigned after the restore |
| `restore` 14001421 | The oracle's error, unchanged: it does not expect the correct `rollback` of a resume that overlaps a restore |
| `restore-files` 12002799 | Healing's error, unchanged: after a restore of mixed snapshots, two more of five replicas stopped during the recovery. It empties such replicas only before each call |

## The last run

A model that wrote none of the code ran these on a loaded machine, with the adaptations above. Those needed no addition. The runs with `control` were not repeated.

| Check | `dbe68a10` | `4d08f7bf` | `c1ab85b0` |
| --- | --- | --- | --- |
| The 171 known bugs and their 21 variants | 192 pass | 192 pass | 192 pass |
| The 237 runs of earlier scripts and scenarios | 233 pass | 234 pass | Not run |
| The 80 scripts of this round's testers, and 40 variants | Not run | 102 pass, and 5 more as adapted | Only those named below |
| The ten upgrade checks against 0.5.0 | Not run | All pass | Not run |
| Eight test files that open stored data | Not run | 125 tests pass | Not run |
| `make install` and `make demo` in a fresh clone, and the quick start there, from a wheel and from a `git+file://` URL | Not run | All pass | Not run |

The stored clusters cover 0.3.0, 0.4.0 and 0.5.0, and formats 1 and 2 as commits shortly before 0.1.0 and 0.2.0 wrote them. So each of the five released programs also wrote a cluster with a release and a merge.
`4d08f7bf` opened each with the same size and root hash, and then released, merged and audited. `make test` was left to CI.

`k25`, `k29b` and `k12` with `marker` failed in both runs, as above. There were two regressions:

| Script | Result |
| --- | --- |
| `writer_lock_is_local_to_one_mount` | [A refused write raised `OSError`](bugs/revoked_part_raises_os_error_on_shared_mount.md). It is a race, which showed in 4 of 4 runs at `dbe68a10`, and not in the one at `4d08f7bf`. After the fix, 4 of 4 passed at `c1ab85b0` |
| `old_model_log_delays_recovery`, which a tester wrote later | It fails at `c1ab85b0`, and is now in the README. Beside a model log of 0.5.0, `gate recover` takes 15.6 s, or 30.7 s with `--timeout 120` |

These are the 18 runs of the testers' scripts that did not exit with 0 at `4d08f7bf`. No adaptation changes a final check.

| Script and variant | Verdict |
| --- | --- |
| `struct_null_tensor_drops_row`, `binary_struct_gradient_is_confirmed_and_skipped text`, `unread_table_row_holds_day ragged`, `refused_part_blocks_repair_seal`, `refill_revives_gap_after_upgrade` | Each is in the README |
| `old_gate_cannot_override_lost_witnesses`, also with `remedy` | In the README. After the gate's upgrade, the release is delivered |
| `buffer_gradient_is_confirmed_and_skipped scalar` | The writer confirms a scalar for a declared tensor, which is now in the README. With `ambiguous_rows = "never"`, the day is held back |
| `lost_witnesses_revive_abandoned_tree`, `dropped_site_blocks_version_listing` | In the README at `c1ab85b0` |
| `table_of_json_bytes_holds_day` | Fixed since. It passes at `c1ab85b0` |
| `arrow_row_check_requests_each_batch parquet` | Now in the README. It takes 37.5 s instead of 1.7 s, for requests that [the manual](../docs/outcome-files.md#repeated-rows) states |
| `omitted_payload_is_reported_delivered restore` | No bug: its precondition, an omitted payload, no longer arises. The restore loses an erasure that was never acknowledged, so the payload leaves afterwards, and the reports rightly say `delivered` |
| `refill_after_erasure_blocks_gate_backup` | In the README. Adapted, it renames the archive, and passes |
| `reseal_omits_late_copied_parts`, `refused_write_of_old_agent_is_sealed` | The plain second seal is now refused. Adapted, they use `--files-from`, as the error says, and pass |
| `thief_announcement_blocks_leak_response key` | Adapted, it revokes the operator's certificate last, as the manual says, and passes |
| `upgrade_omits_owner_revocation_file` | `site doctor` now fails without the upgrade step. Adapted, it runs `roster write-serials` and copies the files first, and passes |

## The final load check

An independent tester (a model) ran two sites with adapters on real processes under random faults. The checker excuses nothing. It now reads a null `duplicate` as unknown, and accepts that audits of 0.5.0 lack the newer fields.
**No run noised a release twice, exceeded a cap, forked a log or merged a release twice. Every run in the tables had findings.**

| Commit | Runs | Releases | Faults | `policy erase` | Restores of a gate, a shard and the model log |
| --- | --- | --- | --- | --- | --- |
| `4d08f7bf` | 13 | 3,187 | 1,099 | 82 | 44, 17, 7 |
| `c1ab85b0` | 3 | 758 | 232 | 17 | 8, 6, 3 |
| Upgrades from 0.5.0: two to `dbe68a10`, one to each commit above | 4 | 1,356 | 437 | 39 | 6, 0, 0 |

Both sites moved in every run. The first series had 9 successor logs and 20 power losses. Three runs at `c1ab85b0` had a lifetime cap, which refused releases in one. In the first series, only one call asked for such a cap. One earlier load, at `dbe68a10`, had no finding.

Each count is of findings in the 16 loads, with the runs in brackets. A script compared the first three kinds with the faults and the traffic, and the tester read the records of the others.

| Finding | Count | Verdict |
| --- | --- | --- |
| An erased file is logged as lost | 68 (11) | The known issue of a gate's refill and `payload-lost` |
| A delivered and then erased release is `unconfirmed`, after a sender's journal was lost | 101 (15) | Documented, and in that known issue |
| The same with intact journals | 3 (3) | Documented. Twice no next upload preceded the end of retention. Once a new auditor read a site that had moved |
| Unerased files are lost | 6 (1) | Beyond the loss bound: the shard and, 7 s later, the gate were restored from backups. The log shows the loss |
| `gate recover` exits with 2 after a power loss, and its site then sends no day | 7 (1) | **New bug,** below. The load repeats the command only after 75 |
| An audit shows `no-receipt` for entries that left as it began | 6 (1) | As the manual defines that state, and the next audit has the sends. The cause was not traced |
| `delivered_at` moves by 1 s | 1 (1) | Probably a replaced provisional receipt, which [release-states.md](release-states.md) admits and the manual does not |
| A chunk leaves 1.7 s after its retention ended | 1 (1) | An open lead. Another replica repeated a request that was first sent before midnight, and the gate checks once for each call. Not reproduced |

### Upgrades

Each run upgraded the vendor and then the sites, one node at a time, and one site stayed on 0.5.0 for over half of the run. **No step of the manual was missing or wrong,** and every final audit was proven.
Separate runs passed the steps for a pending move, a removed site and a revoked owner's certificate. The steps for balancers, quotas, recipes, byte caps, alerts and standard witnesses were not run.
`site doctor` failed in 3 of 8 calls, each time for a node that a fault had cut off.

| Finding | Count | Verdict |
| --- | --- | --- |
| An erased release is `unconfirmed` | 564 | Documented. In 436, an audit of 0.5.0 had said `delivered` |
| A time that an audit of 0.5.0 gave changes, or becomes null | 146 | Documented: 0.6.0 dates a file by the send journals. In the traced run, those of unerased files returned once every journal was read |
| An erased file is logged as lost | 27 | The known issue above |
| A program of 0.5.0 says `lost` or `mirror-behind`, or its bundle says `no-receipt` for `sent` | 12 | Only programs of 0.5.0 did |
| A gate sends `/v1/add-erasure` | 7 | Documented for 0.5.0 |
| A call never ends | 1 | The harness closed that client to upgrade it |

### New bugs

All four are minor, leak nothing, repeat on real processes, and pass without their triggers. They came from the load, and from directed runs of the last fixes.

| Bug | State at `c1ab85b0` |
| --- | --- |
| If restored replicas reboot during `gate recover`, it exits with 2 instead of 75, and reports a second restore. Releases stay pending until it is repeated | Open, and [fixed afterwards](bugs/reboot_during_recovery_exits_with_2.md) |
| If two of four witnesses are lost, `gate recover --skip-lost-witnesses` starts a successor for another one's abandoned tree, although the shard has every entry | Open |
| After `vendor rotate-key --drop-unregistered`, `model show --releases` and `stats export --allow-partial` refuse a version that used the dropped site, and advise a command that changes nothing | Open |
| `write_table` confirmed a declared column of JSON in bytes, which held the day back | Fixed by `e30addd2` |
