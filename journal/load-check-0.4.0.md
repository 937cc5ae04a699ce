# The load check of 0.4.0

An independent tester (a model) ran four load profiles at `d969441`, and again at `2c0c0a0`: 5,868 commands under 1,748 faults.
The checker found no lost delivery, second noise draw, overspend, forked view or repeated use of a release. It counted 87 other failures, all listed below.
They showed one new bug, now fixed, and one delay that 0.3.0 did not have. No later commit ran under this load.

## Method

Each node and client was a real process in a network namespace of its own: two sites with three and five replicas, two shards, the model log and four or five witnesses.
Clients wrote outcome files to directories and an S3 mock, released, retried, changed policies and keys, revoked certificates, moved and closed sites, merged, reverted, pulled and audited.
In every group at once, nodes were killed, paused, rebooted, given empty or old disks, or cut off. Some commands were killed or paused too.
Each run had 180 s of load on a busy machine, with a new day every few seconds. Faults are random and unseeded, so no two runs had the same schedule.

The driver and the checker are earlier testers', unchanged, and are not in this repository. The checker imports nothing from the product.
Its 28 checks replay each final log, and compare each reply with the states that the order of the calls allows.

| Profile | Commit | Commands | Faults | Releases in the final audits | Failures |
| --- | --- | --- | --- | --- | --- |
| Minorities, with wrong clocks, replaced replicas and a proxy that corrupts and replays messages | `d969441` | 812 | 190 | 525 | 12 |
| | `2c0c0a0` | 829 | 186 | 490 | 4 |
| Majorities, with 80 ms to the vendor, and 11 and 14 restores of a whole shard or the model log | `d969441` | 611 | 247 | 541 | 0 |
| | `2c0c0a0` | 575 | 256 | 391 | 0 |
| Disks: corrupt files, foreign disks, EIO and ENOSPC, with certificate renewals and 160 kB payloads | `d969441` | 887 | 208 | 669 | 4 |
| | `2c0c0a0` | 849 | 198 | 578 | 0 |
| Successors: 9 and 10 restores of a whole gate, with 5 and 6 successor logs | `d969441` | 689 | 233 | 218 | 57 |
| | `2c0c0a0` | 616 | 230 | 93 | 10 |

## Every failure

| `d969441` | `2c0c0a0` | Failure | Assessment |
| --- | --- | --- | --- |
| 1 | 0 | A paused and continued `release --json` exited with 0 without valid JSON | A [new bug](bug-unbuffered_stdout_truncates_result.md), also in 0.3.0. Its script passes since `8bc072e` |
| 57 | 10 | An audit with a new state directory gave a delivered release a null `delivered_at` | The documented result of a [known issue](bug-refill_after_move_misdates_deliveries.md): in both runs, one site moved and its gate then lost every disk. No date was too late |
| 2 | 4 | `replace-replica` succeeded after 5.6 to 6.1 s; the checker's limit is 5 s | The new delay, described below |
| 1 | 0 | `rotate-key replica` succeeded after 6.1 s | By its timing, that delay twice: one replica was restarting, and then the leader was killed |
| 2 | 0 | `pause` and `set-budget` succeeded after 5.2 and 5.7 s | Each overlapped such a roster change, which holds the owner's archive lock. The pause stopped releases after 0.6 s |
| 1 | 0 | `accept-proposal` succeeded after 6.0 s | Not traced further. Its probes can wait 5 s for a paused shard replica, and the simulated clock's jump delayed the gate's checkpoints at the same time |
| 9 | 0 | Two commands during `site close` had their queries refused as `paused` | A gap in the checker: [`site close` begins with a stop](../docs/policy.md#stopping-releases) |

**The new delay.** Before a roster changes a log or replica key, `signedlog/key_check.py` asks every member for its keys, and waits 3 s for one that is down.
With a killed follower and no load, `rotate-key log` took 3.6 s against 0.5 s in 0.3.0, and `replace-replica` 5.5 s against 2.4 s.
It was [fixed later](bug-key_check_waits_for_stopped_replica.md). The promised limit of 5 s covers only releases and audits.

The checker detected 263 of 264 deliberate alterations of the records. The other one changed a reply of the driver's mock of a replaced replica, which the access check skips.

## Coverage

Of 232 promises, the checker covers 129, each only as far as this load reaches it. Within those:

- Stalls were checked only in the minority and disk profiles, and not for commands that overlapped packet loss or a fault of their client.
- Delivery dates were compared with the releasers' receipts only in the disk and successor profiles. The successor profile has only the 13 checks that need no replay of one log.
- In the other three profiles, no release ran wholly while its gate's majority was killed or paused, so the quorum check had no case to judge.
- Deployment files were checked as text, and object stores only on the S3 mock.

**23 promises are not observable in such a record:** the privacy calibration and other distributions, forged or forked checkpoints, process memory, a witness's syncs,
PKCS#11 tokens, systemd and Kubernetes, the simulator's virtual time, and properties of the source or the build.

**80 promises are not checked.** They need one isolated and timed fault, oversized input or overload, unit registers or damaged days, `model publish` or the merge arithmetic,
other options and outputs, an administrative procedure such as an upgrade or a change of address, or a rule that the checker lacks.
Another independent tester (a model) went through them at `6f3a71e` or later. Each trial used real processes, usually once, and often covered only part of its promise.

| Promises | Result |
| --- | --- |
| 61 | Held |
| 1 | Broken, and [fixed](bug-repaired_replica_stays_unverified.md): a replica lost its verification after it repaired a flipped bit |
| 1 | Changed on purpose in `7ed17c4`: with one shard replica down and another rebooted, deliveries now wait too |
| 1 | Broken, but harmless: 70,000 header bytes in one read pass the limit of 64 KiB. It was [fixed later](bug-headers_in_one_read_exceed_limit.md) |
| 15 | Not tried. Each has a test in this repository, which was selected by name or by a search, and not reviewed |
| 1 | Not tried: an upgrade with a replica that lacks format 2 |

## Earlier checks

**At `bd3dc84`,** an independent tester (a model) recorded 14 runs, with 8,935 commands and 3,197 faults. The checker counted:

- 74 wrong delivery dates, from [lost receipts](bug-refill_drops_earlier_receipts.md) and [refills after a move](bug-refill_after_move_misdates_deliveries.md)
- 2 wrong exit codes, of [a repeated release](bug-predecessor_receipt_fails_after_move.md) and [a dry run](bug-dry_run_denies_approved_plan.md)
- 24 commands above 5 s, which were not diagnosed
- 6 changed values of `delivered_at`
- 10 answers around restores of a whole group
- 716 errors of the harness

**At `b1d057f`,** an independent tester (a model) recorded six runs of a smaller load, with 3,935 commands and 1,333 faults.
One run mixed in programs of 0.3.0, which the runs at `d969441` and `2c0c0a0` did not. The last also had the fixes to the [auditor](bug-model_log_key_rotation_stalls_audit.md) and the
[peer links](bug-slow_leader_uplink_stalls_group.md). The checkers counted 11 failures:

- 3 bugs, now fixed: [an audit of 12 s](bug-model_log_key_rotation_stalls_audit.md), [a failed `model pull`](bug-model_log_key_rotation_fails_pull.md) and [a wrong `not-joined`](bug-shard_emptied_during_fleet_status.md)
- 3 roster changes of 5.6 to 7.5 s, which were not traced
- 3 expected differences of programs of 0.3.0: a report without `is_lower_bound`, and exit code 2 from `stats export` and `model merge --pin`
- 1 correct refusal of `rotate-key` during a replacement, which a known issue had stalled: one of three replicas was down, and another rebooted
- 1 [documented deferral](../docs/models.md#deferred-sites) of a site by a merge
