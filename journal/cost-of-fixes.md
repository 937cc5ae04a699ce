# What the fixes of 0.4.0 cost a fleet's night

**Question.** Several fixes added work to each release, such as the policy version's header, CPU accounting for each site's share, and the new Parquet reader. Few were
timed by themselves.

**Method.** Three alternating runs of `e10e560` and 0.3.0, on 32 cores of an AMD EPYC machine:

```sh
python -m benchmarks.fleet_night --nights 1 --forms api api api api serve --fault-nights 1 --idle-seconds 1
```

| Night | p99, s: median (range) | Worst maximum, s | p99 of 0.3.0, s |
| --- | --- | --- | --- |
| Python API | 1.08 (0.98-1.45) | 1.47 | 1.05 (0.92-1.12) |
| The first night | 1.28 (1.28-1.34) | 1.37 | 1.34 (1.31-1.39) |
| With faults | 1.30 (1.27-1.46) | 1.48 | 1.38 (1.27-1.49) |
| `releaser serve` | 0.79 (0.79-0.80) | 0.80 | 0.78 (0.74-0.81) |

**Result.** The medians tie, although the worst night through the API was slower than any of 0.3.0. A whole run took 1.03 times the CPU time of 0.3.0, within that version's range.
Everything was delivered, and the history checker passed. Elections were not examined.

**Later fixes.** The same method gave 1.11 times the CPU time at `94c9a88`, and 1.09 at `9a44550`.
The host was busy during the first pair of each. In the two quiet pairs at `94c9a88`, the API's p99 was
1.06 to 1.20 s against 0.93 to 1.14 s. The cost was not traced to single fixes.

**The last fixes.** At `1ad5482`, whose latencies are in [the manual](../docs/performance.md#340-sites-on-one-machine), a run took 1.09 times the CPU time of
the one run of 0.3.0 that the host did not delay. These fixes were not timed by themselves, except where a figure is given:

| Path | Added work or delay |
| --- | --- |
| `release` | One more read of the ledger with [a register](bug-catch_up_sends_totals_from_before_pause.md) or [a `[schedule]` table](bug-pending_manual_release_is_not_recorded.md), and one request for each [window before a successor](bug-successor_hides_delivered_days.md) |
| Reading | A [byte comparison](bug-json_typed_unit_splits_beside_csv.md) for each row, and a regular expression match for each [unit of the JSON type](bug-json_typed_label_is_unlisted.md) |
| An upload of 2 MiB that a store never answers | [The error](bug-slow_upload_fails_above_documented_rate.md) comes after 918 s instead of 406 s |
| Raft | One more condition in each step, and [a probe](bug-slow_leader_uplink_stalls_group.md) that occupies slow links for about 1 s. On long links, a hung leader is [suspected later](bug-slow_transfer_deposes_leader.md) |
| Large entries | If drawing noise takes over 3 s, the client [sends copies](bug-starved_leader_holds_large_release.md), as with 0.3.0. A leader with a slow link is [replaced 0.13 s later](bug-link_probe_ignores_announced_time.md) for each MiB above 8 MB |
| A merge | [One request](bug-former_shard_hides_withdrawal.md) for each page of 32 slots with an unchecked site. Parsing 1,000 proposals took 0.05 s |
| `fleet status` | [One request](bug-shard_emptied_during_fleet_status.md) for each batch with a site that has not delivered |
| An audit | [One request](bug-not_sent_after_unstored_delivery.md) after a replica's restart. A watch makes [two synced writes](bug-watch_ignores_sigterm_on_full_pipe.md) for each change of verdict |
| A refill | It also [downloads](bug-refill_drops_earlier_receipts.md) the entries that it holds without a receipt |
| Witnesses | [One round trip](bug-k28c_disk_destroyed_leaves_two_copies.md) in a first catch-up. A silent one [delays `set-witnesses`](bug-unusable_roster_stops_releases.md) by 5 s, and [an enrolment](bug-enrolment_assigns_stopped_witnesses.md) by up to a twelfth of its timeout |

**Not measured again.** Every other benchmark. Each `bug-NAME.md` has its own cost, and the
[changelog](../CHANGELOG.md#what-the-fixes-cost) lists the largest.
