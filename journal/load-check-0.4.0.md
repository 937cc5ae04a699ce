# The load check of 0.4.0

An independent tester (a model) recorded six runs. The checkers found no lost entry, second noise draw, overspend, forked view or repeated use of a release.
They counted 11 other failures, all listed below. Three were bugs.

## Method

The commit was `b1d057f`. The last run also had the two fixes that followed from this work, to the [auditor](bug-model_log_key_rotation_stalls_audit.md) and the
[peer links](bug-slow_leader_uplink_stalls_group.md). The driver and the checkers are earlier testers', unchanged, and are not in this repository.

Each node and client was a real process in a network namespace of its own: two sites with three and five replicas, two shards, the model log and four or five witnesses.
The runs shared eight cores of a busy machine with other tests. Clients released, retried, changed policies and keys, moved sites, merged, reverted, pulled and audited.
A day lasted 6 s. About one command in ten was killed or paused. In every group at once, nodes were killed, paused, rebooted, given empty or old disks, or cut off
in one or both directions, and connections were reset, forgotten or lossy.

The checker imports nothing from the product. It replays each final log, and compares each reply with the states that the order of the calls allows.
It detected all 15 deliberate alterations of the first record.

| Run | Faults | Seconds of load | Commands | Faults injected | Releases logged | Failures |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Minorities | 180 | 784 | 190 | 446 | 1 |
| 2 | Minorities. Each start of a node or command chose 0.3.0 with probability 0.5 | 180 | 809 | 196 | 440 | 4 |
| 3 | Majorities, wrong clocks, slow syncs, replaced replicas, and 5 restores of a whole shard or the model log | 180 | 540 | 251 | 297 | 1 |
| 4 | Majorities, and 11 such restores | 180 | 575 | 282 | 367 | 1 |
| 5 | Majorities, and 4 restores of a whole gate, with 2 successor logs | 180 | 541 | 249 | 323 | 0 |
| 6 | Minorities | 150 | 686 | 165 | 429 | 4 |

## Every failure

| Run | Failure | Assessment |
| --- | --- | --- |
| 1 | `accept-proposal` succeeded after 7.5 s; the checker's limit is 5 s | Not traced. It overlapped a gate election and faults in both shards, and its probes wait for each new URL. The promised limit covers only releases and audits |
| 2 | An audit was proven only after 12 s | A [regression](bug-model_log_key_rotation_stalls_audit.md), now fixed |
| 2 | `verify` differed from the audit that exported the bundle | No bug. The audit was 0.3.0's, and only the new field `is_lower_bound` differed |
| 2 | `stats export` of 0.3.0 exited with 2 on a new version | Documented in the changelog's upgrade steps |
| 2 | `model merge --pin` of 0.3.0 exited with 2 on a new dry run | The same |
| 3 | `rotate-key` exited with 2, because `replace-replica` was unfinished | A correct refusal. The replacement had timed out for over four minutes through a known issue: one of three replicas was down, and another rebooted |
| 4 | `fleet status` showed a site that had delivered as `not-joined` | A [bug that was fixed later](bug-shard_emptied_during_fleet_status.md), also in 0.3.0 |
| 6 | `set-witnesses` succeeded after 5.9 s | Not traced. A witness was down throughout, and two gate replicas failed in turn. No limit is promised |
| 6 | `accept-proposal` succeeded after 5.6 s | Not traced. It ended just after a stopped shard replica returned, for which its probe probably waited |
| 6 | A merge deferred a site while one witness rebooted | The [documented rule](../docs/models.md#deferred-sites): only three of that site's four witnesses were the vendor's |
| 6 | `model pull` exited with 75 after 11 s | A [bug that was fixed later](bug-model_log_key_rotation_fails_pull.md), also in 0.3.0 |

## Coverage

**Checked:** spend stays within the cap; a retry is identical and charged once; shards hold only logged entries; nothing new is acknowledged while a gate's majority is killed or paused;
views are prefixes of one history and never roll back; each version lists exactly its releases, each once. So were refusals, owner commands, statistics,
fleet states, watch events, scheduled releases, exit codes and the noise's variance.

**Partly checked:** stalls only in runs 1, 2 and 6, and only for commands that overlapped no fault of their own client and no packet loss. Run 5 has a smaller checker:
caps, retries, lost entries, rollbacks, lineage and crashes. That a release leaves only after a majority's acknowledgement was inferred from replies and shards, not from packets.

**Not checked:** the privacy calibration, that no raw data leaves, dishonest nodes, access control, outcome formats and object stores, disk errors and the loss of unsynced writes,
`site close`, 0.2.0, long links, large releases and a fleet of full size.
