# How each promise is tested

The mechanism, fault bound and tests of each promise in `docs/security.md`, as of 0.5.0. Test paths are relative to `tests/`.

## P1. Nothing leaves unlogged

A release has left only if a majority of its site's gate replicas acknowledged its spend and log entry.

| | |
| --- | --- |
| Mechanism | Charge, entry and noised payload are one Raft record, which names a large payload's file. Replicas cosign only committed entries. One module sends, and only leaves that it verified against a witnessed checkpoint. The shard verifies them again. |
| Fault bound | Any crashes, pauses, partitions and power losses. Against a gate whose keys are all stolen, it holds for what an honest shard accepts. |
| Checker | `UNLOGGED`, `UNAUTHORISED` |
| Tests | `faults/test_crash_steps.py`, `unit/shard/test_endpoints.py`, `integration/test_audit_dishonest_logs.py` |

## P2. The cap holds, and a retry is free

Spend never exceeds the cap. A retried release is byte-identical to the original, and is charged once.

| | |
| --- | --- |
| Mechanism | A release's key is its window and query. Key, period and cap are checked, in integers, when the record is applied. A known key returns the stored bytes. A period opens only on timestamps from both a replica majority and a witness quorum. |
| Fault bound | Any crashes and retries. Wrong clocks on the whole site or on all witnesses, but not on both. If every replica loses data, the site halts; `gate recover` refills it, or counts the open period as spent. |
| Checker | `RENOISED`, `DOUBLE_CHARGED`, `OVER_CAP` |
| Tests | `faults/test_retries.py`, `faults/test_clocks.py`, `faults/test_restores.py`, `unit/ledger/`, `unit/privacy/test_accounting.py` |

## P3. One history

Every checkpoint extends every earlier one, and no acknowledged entry disappears.

| | |
| --- | --- |
| Mechanism | The only acknowledgement is an inclusion proof to a checkpoint that a replica majority and a witness quorum (four of six, or three of four) cosigned. Every new leader first confirms that the witnesses hold only prefixes of its log. |
| Fault bound | No fork is witnessed while at most one witness lies or has forgotten. No entry is lost while fewer than half of the replicas have lost data, or while a present or former shard holds it. The same holds for a payload file. Beyond that, the loss is visible: a successor log names the last witnessed checkpoint, or a `payload-lost` entry names the file. |
| Checker | `FORK`, `LOST`, `WRONG_REPORT` |
| Tests | `faults/test_disks.py`, `faults/test_restores.py`, `faults/test_owner_changes.py`, `unit/witness/`, `unit/audit/test_dishonest_parties.py` |

## P4. Exact lineage

Each model version lists exactly the logged releases that it used. It uses each at most once, and only after it was logged.

| | |
| --- | --- |
| Mechanism | One record of the witnessed model log commits to the model, manifest and cursors. It is conditional on the parent version and idempotent by label. A site's range starts at its cursor, and names the site log's root at its end. The model log's leader and each site's audit check that. |
| Fault bound | Any crashes, replayed deliveries and concurrent merges, and the loss of every disk of a shard. The model log has the bound of P3. A manifest proves what was listed; `model verify` shows what was used. |
| Checker | `DOUBLE_MERGED`, `WRONG_LINEAGE`. Each fault test also recomputes every version. |
| Tests | `faults/test_crash_steps.py`, `faults/test_retries.py`, `unit/aggregator/test_versions.py`, `unit/lineage/` |

## P5. No quorum, no release

Without a gate quorum, releases are delayed or refused, never sent. Audit views may lag, but never roll back.

| | |
| --- | --- |
| Mechanism | Commits and checkpoints both need a majority. Only a verified replica serves, and only witnessed checkpoints. The auditor stores its copy durably, and treats an older consistent view as lag. |
| Fault bound | Any number of replicas down or cut off. An audit shows what one verified replica or the mirror has, and is `incomplete` without the quorums. |
| Checker | `SENT_WITHOUT_QUORUM`, `ROLLBACK` |
| Tests | `faults/test_outages.py`, `faults/test_overload.py`, `integration/test_audit_commands.py` |

## P6. Raw data never leaves

Every outbound byte that derives from data is budgeted, signed and logged. All other traffic has a closed schema.

| | |
| --- | --- |
| Mechanism | The releaser reads rows and has no credential for the vendor's services. It connects only to the gate and to any object store of the site. Replicas reach the outside and never see a row. Entries and payloads have a size that the plan fixes. Each request is journalled before it is sent. Totals go only to a replica for which a current majority vouches. |
| Fault bound | Any faults and any input, with an honest releaser and gate leader. Timing is outside the promise. |
| Checker | `OPEN_SCHEMA`, `LEAK`. Each fault test also searches every node's disk and log for the planted secrets. |
| Tests | `faults/test_neighbouring_inputs.py`, `unit/releaser/test_sensitivity.py`, `unit/audit/test_journal.py`, `integration/test_roles.py`, `integration/test_replaced_replicas.py`, `integration/test_certificate_revocation.py`, `unit/transport/test_vouching.py` |

## P7. Faults cost only time

Killing, pausing, cutting off or restarting a node, even with an old or empty disk, never costs a right answer.

| | |
| --- | --- |
| Mechanism | The restart rule. Checksums on every record and derived row, with repair from peers. A failed write or sync stops the node. A new leader resumes signing and delivery with no client. |
| Fault bound | Unlimited reboots. Fewer than half of a group may have lost data and not be verified again. Progress needs a verified majority or all members, and a quorum of witnesses whose clocks are within 300 s of the replicas'. |
| Checker | `UNDELIVERED`, `STALLED`, and every other check |
| Tests | All of `faults/` and `simulation/` |

## The history checker

`tests/history` judges a recorded run. It was written from protocol.md and
lineage-protocol.md, and imports nothing from the product. `tests/unit/history` doctors a valid
history once for each check.

| Recorded | By |
| --- | --- |
| Each release, audit and merge: its JSON result, and its invocation and completion times | `recorder.py` |
| Every request that a gate sends across the boundary, and its reply | `proxy.py`, a TLS-inspecting CONNECT proxy. It buffers heartbeats for one replica of each gate. |
| The final log of each gate and mirror, each site's lineage, and the checkpoints of replicas and witnesses | `log_reader.py` |
| Canary strings and exact totals that were planted in the outcomes | The workload |
| Each fault with its nodes and times, each stop and withdrawal, and each day that was given to `releaser serve` | The injector and the workload |

The checker replays the gate's final log with its own tree, signature and cap arithmetic, and requires every other record
to agree with it. No audit may report a violation. A proven one must cover every release and version that was acknowledged before it
began, and cannot lie within a loss of the gate's quorum. Without proxy records the checker still runs, and names the checks that it skipped.

No release may be admitted during a stop. An acknowledged withdrawal must stay in the log, and no later release or merge may use its windows.
Chunks must match their entry, and leave after it and before its receipt. A payload may be lost only if the test deleted it.
A day that changes before its last listing must be released with its new counts.

With `--max-stall`, no call may wait longer than that, and no audit may be incomplete, while each group that it needs has a healthy quorum.
A node counts as faulty until 3 s after its fault, and a rebooted one until its whole group has been up that long. A node whose connections
were forgotten, or that only lacks its path to the vendor, counts as healthy.

```
python -m tests.load --help    # records a cluster under load and faults, on one or many machines
python -m tests.history --max-clock-offset 1 --max-stall 5 FILE...    # exit code 1 on any violation
```

It cannot tell whether noise has the right distribution, which `unit/privacy/test_noise.py` tests. It does not see
connections that bypass the proxy, or the auditor's own requests.

## Faults on real processes

`pytest tests/faults --numprocesses 8` runs production nodes with real TLS, syncs and signatures, most of them under a
background load of releases, retries with changed input, audits and concurrent merges. Each test ends by passing its
history to the checker.

| File | Faults |
| --- | --- |
| `test_crash_steps.py` | A kill, a power loss and ENOSPC at each write, sync and outbound request of a gate leader, a follower, a witness, a shard replica and a model-log leader, also with a release's and a version's files. A merger that dies at each request. |
| `test_retries.py` | Lost requests and replies, duplicate clients, concurrent merges, replayed deliveries |
| `test_outages.py` | Killed, paused and partitioned leaders, one way too. Quorum loss with 3 and 5 replicas. Witnesses down. The aggregator down for four nights. |
| `test_disks.py` | Power loss up to everything at once. Full, failing, slow and stalled disks. Flipped bits in the log and in each derived table. Old and empty disks. |
| `test_restores.py` | Two replicas or a whole site restored from a backup, also with every witness emptied |
| `test_gate_files.py` | With payloads of 4 MiB: a leader that dies during an upload, old, empty and damaged disks, a recovery, a move and a loss |
| `test_lost_witnesses.py` | A whole site and every witness restored while the shard is down |
| `test_model_log_restores.py` | The model log restored or emptied, also with its witnesses or after its shard |
| `test_clocks.py` | Wrong clocks across a quarter boundary. A race for the last of the budget through a failover. |
| `test_overload.py` | Slow witnesses, and a full queue |
| `test_owner_changes.py` | A replaced machine, a leader crash during a key rotation, a power loss after a pause |
| `test_slow_gates.py` | A gate leader that is slow or cut off from the outside |
| `test_routing.py` | Broken paths from a client to the leader, and from the leader to the vendor |
| `test_shard_paths.py` | Faults on the path to one shard replica, or in a proxy on it |
| `test_stop.py` | `policy pause` without the witnesses, the vendor, the replicas or the owner's key |
| `test_random_faults.py` | Overlapping faults, drawn at random |

A power loss is simulated: the test kills the process, erases its runtime directory, and returns each file to its last
synced contents with a torn tail.

## Public incidents

| Incident | Test |
| --- | --- |
| Venafi: a restored backup forked the log | `test_restored_site_halts_and_is_refilled_from_its_mirror` |
| Yeti 2022: one flipped bit | `test_flipped_bit_in_the_log_is_repaired_from_peers`, `test_altered_payload_or_entry_is_never_stored` |
| Mammoth: a full disk lost promised entries | `test_fault_at_every_step_loses_and_repeats_nothing` |
| Aviator: a backlog broke the merge delay | `test_full_queue_refuses_requests_before_anything_is_charged` |
| Sunlight: a late write overwrote its successor | `test_late_request_of_a_deposed_leader_changes_nothing` |
| Trillian: a skewed clock picked the wrong root | `test_clock_that_moves_back_reopens_no_period_and_a_retry_is_not_charged` |
| Tessera: a witness was behind the assumed size | `test_one_witness_down_changes_nothing_and_two_delay_releases`, `test_log_that_is_behind_or_ahead_learns_the_size` |
| litewitness: a fork could not be proved | `test_fork_evidence_survives_power_loss_and_verifies_offline` |
| litewitness: timestamps in the wrong byte order | `test_litewitness_completes_the_quorum` |
| Rekor, DAP and Janus: a lost reply blocked the retry | `test_lost_requests_and_replies_only_cost_time`, `test_release_is_logged_but_not_delivered_while_no_receipt_arrives` |
| Tessera: no sync, and no entry size limit | `test_power_loss_loses_no_acknowledged_release`, `test_entry_size_limit_is_65535_bytes` |
| Opacus: spend was lost on resume | `test_power_loss_loses_no_acknowledged_release` |
| Opacus: calibrated noise exceeded the target | `test_sigma_is_the_least_whose_cost_fits_the_charge` |
| Opacus: tiny inputs leaked. Flower: a zero update crashed a round. | `test_outbound_entries_are_the_same_for_empty_tiny_zero_malformed_and_large_inputs` |
| SmartNoise: a wrong composition formula | `test_caps_match_the_public_vectors_in_both_directions` |
| PySyft: less noise was charged less | `test_less_noise_is_never_charged_less` |
| OpenDP: one null erased a sum | `test_unusable_rows_are_skipped_and_counted_by_cause` |
| OpenDP: float32 overflow | `test_huge_values_are_clipped_in_their_own_direction` |
| OpenDP: forked workers repeated noise | `test_forked_processes_draw_different_noise` |
| NVIDIA FLARE: coordinates without noise | `test_every_coordinate_of_every_payload_gets_its_own_total_and_sigma` |
| Janus: one ID accepted different requests | `test_same_label_replays_and_other_parameters_conflict` |
| Attribution Reporting: budget was spent with no output | `test_charged_release_is_delivered_after_its_client_and_leader_die` |
| OpenFL: a restart during a model save | `test_power_loss_during_a_merge_leaves_the_whole_version_or_none` |

## Figures

### On separate machines

With a development version between 0.3.0 and 0.4.0, `tests.load` ran 104 sites for 420 s on 13 virtual machines with 82 cores. Five held the gates, four held the clients and
proxies, and four held two witness groups, three shards and the model log. Their network is tunnelled, and their speed varies. The
journal has the method and the earlier runs, and Simulation has the seeds.

| Subject | Result |
| --- | --- |
| Faults of machines | 8 power losses, 9 partitions, 2 slow disks, 2 lossy links, 2 pauses and 2 clock jumps |
| Faults of nodes | 142 kills, terminations, pauses, wrong clocks, and old, empty or foreign disks |
| Other faults | 26 pairs of broken paths, 23 overloaded servers, and 15 times a machine's connections were forgotten |
| Restores | The model log lost every disk twice. 16 gates were restored to before a withdrawal, and 6 of them needed a successor log. |
| Moves | A witness, a shard replica and a model-log replica moved with their data, and 8 gate replicas without. 10 sites moved to another shard. |
| Sites | 16 had their own witness, and 8 read days that changed in a mock object store |
| Releases | 119,749 in the final logs |
| Violations of P1 to P6, undelivered releases and wrong answers | None |
| Waits while every quorum was healthy | 20,444, with a p99 of 1.3 s and a maximum of 4.8 s. The limit is 5 s. |
| **Failures** | **15 of 2,790 audits were incomplete, so the run fails the stall check as it was recorded** |

All 15 began in the first 5.5 s, while the nodes were starting and the record wrongly called them healthy.

The run preceded most of the fixes of 0.4.0, and found none of those bugs. It did not cover malformed files, five replicas, period changes, a public URL, mixed versions, destroyed machines or dishonest parties. Merges are not
checked for stalls. The simulator, which combines about 16 faults at once, allows a release up to 15 s.
