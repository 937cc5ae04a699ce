# The load check of 0.4.0

An independent tester (a model) ran two checks at `4af9918`, once each.

- **The load check** recorded 4,628 commands under 1,165 faults, and counted 15 failures. Nine follow from one loss of three merged releases, after a gate and then its shard
  had each lost all their disks. That exceeds the loss bound, but it led to [an open bug](#the-lost-releases). One is a misleading error during a restore, and five are gaps in the checker.
  It found no loss within the bound, and no second noise draw, overspend, forked view, repeated use of a release or stall.
- **The check of the remaining promises** passed all of its 295 cases.

## Method

Both checks are earlier testers' (models), ran unchanged, and are not in this repository. They ran side by side, for 589 and 244 s, on a shared AMD EPYC machine with 32 cores and a load average that reached 57.

**The load check.** Every node and client is an unchanged program in its own network namespace. A profile has two to five sites, two shards, the model log and four or eight vendor witnesses.
For 120 s, clients release and retry, run `releaser serve` and `audit --watch`, change policies and keys, move sites, audit, merge, pin, publish, revert, pull and export statistics. A simulated day lasts 2 or 6 s.
Meanwhile every group has faults: kills, SIGTERM, reboots, pauses, old and empty disks, one-way and two-way partitions, resets, forgotten connections and packet loss.
About a tenth of the commands are killed or paused. Schedules are random and unseeded.

Each input's totals encode its ID far above the noise, so a payload identifies the call that caused it. The checker imports nothing from the product.
Its 20 checks replay each final log with their own Merkle, signature and budget arithmetic, and compare each reply with the states that the order of the calls allows.
They recompute every exclusion and tensor of every model version, to a relative 1e-9. That arithmetic follows [the documentation](../docs/models.md), but its author had also read the product's.
The final logs come from evidence bundles, and are compared with direct reads of the shards and with what the tester's own standard witnesses cosigned.

**The check of the remaining promises** runs the unchanged programs through eight suites: outbound traffic behind a TLS-inspecting proxy, outcome files, object stores (an S3 mock and MinIO),
scheduled releases, the vendor, recoveries, the APIs, and moves. A promise usually has one or a few cases, each with one isolated fault and no load.

## Profiles

| Profile | What it adds | Commands | Faults | Releases in the final logs | Failures |
| --- | --- | --- | --- | --- | --- |
| Minority | 3 and 5 replicas, wrong clocks, replaced replicas, revoked and renewed certificates, a lifetime cap, `site close` | 459 | 133 | 263 | 0 |
| Majority | Majority faults, restores of a whole shard or the model log, slow syncs, two concurrent owners, 80 ms to the vendor | 386 | 130 | 249 | 0 |
| Witnesses | Changes and overrides of witnesses; standard, mandatory and a site's own witnesses | 563 | 128 | 408 | 0 |
| Successors | Restores of whole gates, mostly after a cut from the shard, with `gate recover` while the releasers run | 523 | 103 | 259 | 0 |
| Recoveries | The same with witness changes, and restores of shards and the model log, though never of a log and a shard at once | 549 | 126 | 380 | 11 |
| Mixed | 0.3.0 creates everything and runs 415 of the commands. Nodes and clients are upgraded under load, and one site stays on 0.3.0 | 579 | 154 | 346 | 0 |
| Latency | Round trips of 60 ms within each group and 80 ms to the vendor, payloads of 32 kB | 396 | 101 | 244 | 4 |
| Models | Five sites with uneven budgets and an outlier, recipes, exclusions, `publish`, `init`, `revert` | 682 | 140 | 684 | 0 |
| Disks | Flipped bits, EIO, ENOSPC, slow syncs and foreign disks | 491 | 150 | 367 | 0 |

## Every failure

| Profile | Count | Failure | Assessment |
| --- | --- | --- | --- |
| Recoveries | 1 | `stats export` exited with 2: version 14 needs 91 entries of a predecessor log, and the mirror has 88 | True: [three merged releases were lost](#the-lost-releases) |
| Recoveries | 8 | Version 14 was missing from the checker's listings: 5 failures of the merge check, 2 of the model check, and an exception in the policy check | The same loss made `model show --releases` fail. With a placeholder for that listing, the policy and model checks pass on the same record, including the tensors of versions 14 and 15. The listing itself remains unchecked |
| Recoveries | 1 | `accept-proposal` exited with 2: "the vendor has no service proposal" | A misleading error, beyond the loss bound. Every disk of the model log had just been emptied, and `model recover`, which [restores proposals](../docs/addresses.md#proposals), had not finished. Until then the model log answers that it has none. Not reproduced separately |
| Recoveries | 1 | An audit had exit code -9 with a complete report | A gap in the checker: the driver killed the command after it had printed its report, which was `ok` |
| Latency | 4 | Four releases of one call had a null `delivered_at` | A gap in the checker, which allows that only in profiles with restores. The next entry moved the site to another shard, and their first receipt covers that move, so [null is documented](../docs/auditing.md#releases) |

The checker detected 276 of 279 deliberate alterations of the records. It missed three in the policy check that had raised the exception, and detected those in other profiles.

### The lost releases

A gate was cut from its shard, logged three releases, and was restored from a backup. Their releaser had reported `logged` and exited with 75.
`gate recover` found 88 entries on the shard, and started a successor log. The shard later held 91, probably from a delivery that had reached only one replica.
Audits showed the three releases as delivered, and a merge used them. 18 s after the recovery, every disk of the shard was emptied, and the gate could refill only 88 entries.
An audit with a new state directory reported `usage-lost`. The version's weights survive, but it cannot be listed or recomputed.

This repeated in four of four trials without load, in which only one shard replica had stored a delivery, and was down during `gate recover`. In two controls that replica returned first, and nothing was lost.
With 0.3.0, the version stays unreadable too. There are two defects, both open at `4af9918` ([their later fix](bugs/late_predecessor_entries_have_one_copy.md)):

1. The gate never copies such late entries, not even in another `gate recover`. The shard holds their only copy from then on, although the recovery has succeeded.
2. The gate's leader takes the longer mirror for another history, and abandons that generation (`gate/delivery.py`). It then refills an emptied shard with none of the predecessor log, not even the entries that it holds.
   Restarting the gates refills those.

## Coverage

| Of 232 promises | Count |
| --- | --- |
| Checked under load, as far as this load reaches them, and often only in part | 106 |
| Checked without load, with a passing case for every clause | 67 |
| Checked without load, in part | 31 |
| Left to a test in this repository: interoperability with the Go tools | 1 |
| Not observable by either check | 27 |

The load had 3,200 releases, 399 killed or paused commands, 25 restores of a whole group (12 of gates, with 5 successor logs), 5 closures, 21 failed syncs, 27 flipped bits and 10 foreign disks.
The checker compared 572 tensors, and checked 164 releases and 39 audits for stalls. 13 releases and 12 audits ran wholly without a gate majority, and 4 releases without their mandatory witness.

**Not covered:**

- The unobservable promises concern distributions, forged or forked checkpoints, process memory, a witness's syncs, PKCS#11 tokens, deployment, and the source or the build.
- Stalls are checked only in the minority and latency profiles, and not during packet loss or a fault of the client.
- Only 4 shard reads and no merge ran wholly while their majority was killed or paused.
- A site with a successor log gets no check of refusal reasons, fleet states or events.
- No power loss drops unsynced writes. Under load, inputs are well-formed JSON Lines, outbound traffic is not captured, and there is no public URL or `node move`.
- The partly checked promises lack, among others: the send journal's sync before a delivery, third-party exporters and rare unit types, Azure and writes to Google's store, several size and overload limits,
  bundles of format 1, the authentication of replication links, slowness that all replicas share, and an upgrade with a replica that lacks format 2.
- One promise was changed on purpose in `7ed17c4`, and is checked as now documented: with one shard replica down and another rebooted, deliveries wait too.

## The run at `0df4301`

An independent tester (a model) ran the same nine profiles twice: 9,244 commands, 2,284 faults and 6,146 releases, at a load average of 9 to about 70. No acknowledged entry was lost within the loss bound.
The checker counted 25 failures, and 3 after the tester had corrected it. It detected 564 of 565 alterations; the other one changed a restored site's cosignature, which that check skips.

| Profile | Count | Failure | Assessment |
| --- | --- | --- | --- |
| Majority | 1 | `policy withdraw` exited with 2, because a command that had timed out took its sequence number | A bug, also in 0.3.0, now [fixed](bugs/timed_out_command_fails_next_withdrawal.md). Its script passes at `4af9918` |
| Latency | 2 | Two concurrent releases took 5.6 and 5.8 s; the limit is 5 s | **Not diagnosed.** Two of five replicas, a witness and a replica of each shard were faulty, the clock jumped, and the machine was overloaded twofold. In 32 separate trials with three replicas, releases took at most 2.9 s |
| Minority | 18 | `delivered_at` of nine releases became earlier | One shard replica's clock was 8 days fast, and a later receipt had an earlier time. The earliest receipt counts, as the checker now expects |
| Recoveries | 2 | A release reported its own entries as `duplicate` | The gate lost every disk and was refilled during the call. Bytes and charge were right. Now excused during a restore |
| Recoveries | 1 | `set-witnesses --override` exited with 3 during a restore | A documented refusal, now expected |
| Majority | 1 | `policy resume` exited with 3 | A documented refusal after a concurrent pause, now expected |

Seventeen shorter or harsher runs, with earlier states of the driver and the checker, counted these:

- 27 failures from delivered releases that were lost when gates and shards were restored together, beyond the loss bound. Audits flagged the loss. Commands then [waited for a refill](bugs/lost_entries_wait_for_refill.md), which is fixed
- 2 releases and an audit of 5.6 to 6.3 s, with round trips of 120 ms. Each overlapped two faults of one group
- 1 release that a restored, stopped gate `refused` after it had been logged. Its entry was lost with the predecessor log, and never left
- 2 roster changes that exited with 2 during a restore, one of them without advice
- A late `is_deferred` from 0.3.0, documented refusals that the checker lacked, and bad arguments of the driver

The check of the remaining promises first ran at `197bd09`: 67 held, 30 were partly checked, 1 was not checked, and 1 was broken.
Files of a newer format gave a wrong exit code or message, which is [fixed](bugs/newer_archive_format_exits_with_75.md).

## Earlier checks

**At `d969441` and `2c0c0a0`,** an independent tester (a model) ran four profiles of 180 s with an earlier driver and checker, which covered 129 promises: 5,868 commands under 1,748 faults.
That load also had an S3 mock, and a proxy that corrupted and replayed messages. The checker detected 263 of 264 alterations, and counted 87 failures:

| `d969441` | `2c0c0a0` | Failure | Assessment |
| --- | --- | --- | --- |
| 1 | 0 | A paused and continued `release --json` exited with 0 without valid JSON | A bug, also in 0.3.0, now [fixed](bugs/unbuffered_stdout_truncates_result.md) |
| 57 | 10 | An audit with a new state directory gave a delivered release a null `delivered_at` | The documented result of [a refill after a move](bugs/refill_after_move_misdates_deliveries.md). No date was too late |
| 2 | 4 | `replace-replica` succeeded after 5.6 to 6.1 s; the checker's limit was 5 s | The key check waited 3 s for a member that was down, which 0.3.0 did not. Now [fixed](bugs/key_check_waits_for_stopped_replica.md) |
| 1 | 0 | `rotate-key replica` succeeded after 6.1 s | By its timing, that delay twice |
| 2 | 0 | `pause` and `set-budget` succeeded after 5.2 and 5.7 s | Each waited for such a roster change. The pause stopped releases after 0.6 s |
| 1 | 0 | `accept-proposal` succeeded after 6.0 s | Not traced. Its probes can wait 5 s for a paused shard replica |
| 9 | 0 | Two commands during `site close` had their queries refused as `paused` | A gap in the checker: [`site close` begins with a stop](../docs/policy.md#stopping-releases) |

Another independent tester (a model) went through the 80 promises that this checker omitted, at `6f3a71e` or later. 61 held, 16 were not tried, and 1 had been changed on purpose.
Two were broken, and are fixed: [a repaired replica stayed unverified](bugs/repaired_replica_stays_unverified.md), and [headers in one read passed the limit of 64 KiB](bugs/headers_in_one_read_exceed_limit.md).

**At `bd3dc84`,** an independent tester (a model) recorded 14 runs, with 8,935 commands and 3,197 faults. The checker counted:

- 74 wrong delivery dates, from [lost receipts](bugs/refill_drops_earlier_receipts.md) and [refills after a move](bugs/refill_after_move_misdates_deliveries.md)
- 2 wrong exit codes, of [a repeated release](bugs/predecessor_receipt_fails_after_move.md) and [a dry run](bugs/dry_run_denies_approved_plan.md)
- 24 commands above 5 s, which were not diagnosed
- 6 changed values of `delivered_at`
- 10 answers around restores of a whole group
- 716 errors of the harness

**At `b1d057f`,** an independent tester (a model) recorded six runs of a smaller load, with 3,935 commands and 1,333 faults.
One run mixed in programs of 0.3.0. The last also had the fixes to the [auditor](bugs/model_log_key_rotation_stalls_audit.md) and the
[peer links](bugs/slow_leader_uplink_stalls_group.md). The checkers counted 11 failures:

- 3 bugs, now fixed: [an audit of 12 s](bugs/model_log_key_rotation_stalls_audit.md), [a failed `model pull`](bugs/model_log_key_rotation_fails_pull.md) and [a wrong `not-joined`](bugs/shard_emptied_during_fleet_status.md)
- 3 roster changes of 5.6 to 7.5 s, which were not traced
- 3 expected differences of programs of 0.3.0: a report without `is_lower_bound`, and exit code 2 from `stats export` and `model merge --pin`
- 1 correct refusal of `rotate-key` during a replacement, which a known issue had stalled: one of three replicas was down, and another rebooted
- 1 [documented deferral](../docs/models.md#deferred-sites) of a site by a merge
