# What the fixes of 0.4.0 and 0.6.0 cost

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

**The last fixes.** At `1ad5482`, the API's p99 was 1.10 s (1.05-1.18) against 1.11 s (0.93-1.26), and a run took 1.09 times the CPU time of
the one run of 0.3.0 that the host did not delay. At `4af9918`, whose figures are in [the earlier figures](earlier-figures.md#340-sites-on-one-machine), that p99 and the
undelayed pair's CPU time were both 12% above those of 0.3.0. These fixes were not timed by themselves, except where a figure is given:

| Path | Added work or delay |
| --- | --- |
| `release` | One more read of the ledger with [a register](bugs/catch_up_sends_totals_from_before_pause.md) or [a `[schedule]` table](bugs/pending_manual_release_is_not_recorded.md), and one request for each [window before a successor](bugs/successor_hides_delivered_days.md) |
| Reading | A [byte comparison](bugs/json_typed_unit_splits_beside_csv.md) for each row, and a regular expression match for each [unit of the JSON type](bugs/json_typed_label_is_unlisted.md) |
| An upload of 2 MiB that a store never answers | [The error](bugs/slow_upload_fails_above_documented_rate.md) comes after 918 s instead of 406 s |
| Raft | One more condition in each step, and [a probe](bugs/slow_leader_uplink_stalls_group.md) that occupies slow links for about 1 s. On long links, a hung leader is [suspected later](bugs/slow_transfer_deposes_leader.md) |
| Large entries | If drawing noise takes over 3 s, the client [sends copies](bugs/starved_leader_holds_large_release.md), as with 0.3.0. A leader with a slow link is [replaced 0.13 s later](bugs/link_probe_ignores_announced_time.md) for each MiB above 8 MB |
| A merge | [One request](bugs/former_shard_hides_withdrawal.md) for each page of 32 slots with an unchecked site. Parsing 1,000 proposals took 0.05 s |
| `fleet status` | [One request](bugs/shard_emptied_during_fleet_status.md) for each batch with a site that has not delivered |
| An audit | [One request](bugs/not_sent_after_unstored_delivery.md) after a replica's restart. A watch makes [two synced writes](bugs/watch_ignores_sigterm_on_full_pipe.md) for each change of verdict |
| A refill | It also [downloads](bugs/refill_drops_earlier_receipts.md) the entries that it holds without a receipt |
| Witnesses | [One round trip](bugs/k28c_disk_destroyed_leaves_two_copies.md) in a first catch-up. A silent one [delays `set-witnesses`](bugs/unusable_roster_stops_releases.md) by 5 s, and [an enrolment](bugs/enrolment_assigns_stopped_witnesses.md) by up to a twelfth of its timeout |

**After `0df4301`.** The night was not run again. Only the costs with a figure were measured:

| Path | Added work or delay |
| --- | --- |
| Reading | 21 microseconds for each distinct [nested or JSON unit](bugs/json_unit_splits_by_letter_case.md) of a batch, with two members, and 5 for [each Parquet file](bugs/geometry_or_union_unit_splits_between_formats.md). Up to two `stat` calls for each ancestor of [a list from another directory](bugs/input_list_through_link_to_other_volume.md) |
| A manual release | [A synced write](bugs/pending_manual_release_is_not_recorded.md) before the request, and [one after the reply](bugs/refill_discards_manual_record.md). `releaser serve` makes one request for each recorded run, up to 8 a day |
| Units | Beside a text file, [geometries, unions](bugs/geometry_or_union_unit_splits_between_formats.md) and [tuples](bugs/tuple_unit_splits_beside_json_lines.md) are refused or skipped. [A VARIANT](bugs/variant_unit_depends_on_shredding.md) is always refused |
| A mounted `key_file` | As in 0.3.0, after a revocation of the owner's certificate, even `policy pause` [exits with 2](bugs/mounted_key_alone_blocks_revocation.md) until the new key is copied |
| `releaser serve` | A second request for each [window before a successor](bugs/successor_hides_delivered_days.md) |
| A releaser of 0.3.0 during a pause | [One Raft record](bugs/old_release_waits_through_stop.md) for each run. A record and a retry interval for [each later day](bugs/old_serve_sends_later_days_after_pause.md) of `releaser serve` |
| `gate recover` | Up to three requests for [a lost pause](bugs/recovery_ignores_lost_pause.md), one for [a restored stop](bugs/restored_stop_outlives_resume.md), and two for [a reused sequence number](bugs/recovery_misses_pause_with_reused_sequence.md), with two more for each diverged command. Unless [the gate's last command is delivered and archived](bugs/long_log_times_out_recovery.md), a successor's start [reads the delivered log](bugs/diverged_gate_cancels_pending_year.md), and forfeits a year if a change to quarters is undelivered when the period ends. It reads that log again to find [conflicting commands](bugs/stale_archive_overrides_delivered_commands.md), after which the owner must resume |
| An owner's command | [One more verification](bugs/newer_archive_format_exits_with_75.md) of the roster chain |
| `fleet status` | Up to [one more replay](bugs/next_day_spend_hides_missing_window.md) of the log of a site without lookback, for a window without a release |
| Raft | On equally slow, long links, [the probe](bugs/long_round_trips_keep_slow_leader.md) takes 1.8 to 4.8 s instead of about 1 s, and more timeouts are not ruled out. [One round trip](bugs/old_backups_stop_intact_replica.md) before an election among rebooted members |
| A new leader | It may [read the mirror's pages](bugs/refill_of_commands_drops_receipt.md) if a release and a later command lack a committed receipt |
| HTTP | A body is [parsed in parts](bugs/headers_in_one_read_exceed_limit.md) of at most 64 KiB |
| A shard | [One file](bugs/quota_keeps_revoked_key.md) of up to 2 MiB for each refused site with a new roster, which is never deleted |
| A merge | One request in [a repeated merge](bugs/repeated_merge_reports_no_serials.md), if a replica was ever replaced. As in 0.3.0, a predecessor's unmerged releases [stay unused](bugs/lost_successor_defers_site_permanently.md) if a successor that a version has read is lost |
| `set-witnesses` | [One read of the log](bugs/stale_archive_skips_witness_check.md), which adds up to 5 s to `--timeout` if the log does not answer |
| `vendor add-shard` | With a proxy, [a restart](bugs/added_shard_keeps_rotated_key_behind_proxy.md) of the model log's replicas |
| An audit | A backlog that leaves with a move, and sometimes [a release just before one](bugs/return_to_shard_postdates_backlog.md), has no `delivered_at` |

**Not measured again.** Every other benchmark. Each `bugs/NAME.md` has its own cost, and the
table below lists the largest.

## Every cost, as listed at the release of 0.4.0

| Situation | Cost |
| --- | --- |
| One shard replica is down and another has rebooted | Deliveries wait until the first returns or is replaced |
| A new site, or most gate replicas have rebooted | Releases stay `pending` until the shard has answered once, also during a stop |
| Most model log replicas have rebooted | Commands that read versions as the operator, or service proposals, including `vendor enrol`, `propose`, `rebuild-registry` and `roster accept-proposal`, exit with 75 until a witness quorum has answered |
| Any shard is down | Merges defer each unchecked site that has moved or has a service proposal |
| The owner signs a command just before a day's commit | `releaser serve` sends the day at its next attempt. With a `unit_register`, `release` reads again |
| The gate is down | `release` reports a wrong path only after `--timeout` |
| The last command of a restored gate is undelivered or unacknowledged, or a lifetime cap is set | Before a successor log, `gate recover` downloads the delivered log up to three times, which can need a larger `--timeout` |
| A first audit, or a gate replica has restarted | An unsent release is `no-receipt`, not `not-sent` |
| Round trips between replicas exceed 50 ms | A hung leader is replaced up to 0.6 s later |
| No witnesses for twice the recheck interval | A command that exits with 75 is not committed, and must be repeated. A stop still takes effect at once |
| The clocks disagree | A withdrawal beyond the log's date exits with 75, and names a `--to` that works |
| A site has 4 of 6 witnesses, two of them its own | Merges defer it while one of the vendor's four is down |
| A gate's leader is cut off from the vendor | A release waits 0.7 to 1.2 s more, against 0.3 s |
| One site has a backlog | It gets at most a quarter of a core of each shard replica. Five years took 4.8 s against 2.6 s |
| One site pulls many models at once | 48 pulls of 30 MiB took 28 s against 9 s |
| Reading | Parquet, and Arrow in small batches, take up to 45% longer, and wide sparse text 50%. DuckDB's large pages take up to 3.5 times as long, in half the memory |
| A file has a checksum, such as Spark's `.crc` | It is read once more, and whole, even if the plan reads few of its columns. In a store, 200 MB of Parquet took 0.8 s against 0.3 s |
| The checks of unit types and shared cells | Reading takes a further 1 to 2% more instructions for text, 3 to 9% for Parquet, and 13 to 15% for Arrow with views or dictionaries |
| A nested unit, or one that is the text of a JSON object or array | With two members, about 21 microseconds for each distinct label of a batch, unless `unit_matching` is `"exact"` |
| An S3 listing | One more round trip |
| A `chmod`, `chown` or new hard link while a file is read | One attempt |
| Just after midnight, one signer hangs and another's clock is slow | A release waits about 2 s more |
| A merge | It reads one earlier night of each site again |
| A site reads its lineage or a model | The model log makes two requests to the site's shard, and waits up to 1 s for them |
| The send journal | It grows by one note for each checkpoint, and one roster for each start and change |

A night of 340 sites takes up to about 12% more CPU time than with 0.3.0, and its p99 is about 0.1 s higher.


## The fixes of 0.6.0

Three alternating runs of 0.5.0 and the candidate, on 32 cores of an AMD EPYC machine that ran nothing else. Each cell has the three runs' medians, in order.

```sh
TMPDIR=/dev/shm taskset -c 0-3 python -m benchmarks.wide_vectors --units 500 --values 1081344
python -m benchmarks.fleet_night --sites 40 --nights 3 --forms api --idle-seconds 1
```

| Figure | Candidate | 0.5.0 | The candidate |
| --- | --- | --- | --- |
| Reading a wide day, s | `eb6065e0` | 1.15, 1.06, 1.11 | 1.06, 1.14, 1.09 |
| Its CPU time, s | `eb6065e0` | 2.47, 2.27, 2.41 | 2.23, 2.45, 2.33 |
| The small night's p50, s | `ad9ac3c5` | 0.212, 0.221, 0.239 | 0.286, 0.242, 0.214 |
| The small night's p99, s | `ad9ac3c5` | 0.513, 0.387, 0.403 | 0.420, 0.425, 0.336 |

The ranges overlap. The night's median p50 is 10% higher, which would fit the [synced send journal](bugs/power_loss_hides_journalled_requests.md) and the
[check of the leader's time](bugs/release_leaves_while_clocks_disagree.md), but the host delayed the candidate's first run. No fix was timed by itself. Sealed days in an object store,
the adapter night, merges, backups and the first start's replay were not timed.

At `ad9ac3c5`, the wide day could not be timed, because a fix had made the writer store its gradients as text rows. An independent tester (a model) corrected that.

The later fixes, to audits, revocations, failover and restores, were timed in the same way, from `b8c24cad` to `8b9229ff`.

```sh
python -m benchmarks.fleet_night --sites 40 --nights 3 --forms api --idle-seconds 1
python -m benchmarks.weekly_merge --sites 340
python -m benchmarks.largest_release
```

| Figure, s | Before | After |
| --- | --- | --- |
| The small night's p50 | 0.225, 0.227, 0.192 | 0.212, 0.251, 0.269 |
| Its p99 | 0.462, 0.361, 0.340 | 0.371, 0.380, 0.400 |
| A merge of 340 sites | 1.81, 2.09, 1.65 | 1.75, 2.09, 1.70 |
| The largest release, in each run's last round | 1.8, 2.0, 1.7 | 1.8, 1.9, 1.7 |

These ranges overlap too, and the night's median p50 is again about 10% higher. Audits, refills and slow links were not timed.

A certificate's revocation now waits out the replicas' roster check of 1 s. `k26_revocations_exhaust_roster_chain`, which revokes in a loop, took 267 s before, and now exceeds its runner's 600 s.

[The adapter night](where-the-time-goes.md#did-060-lengthen-the-tail) ties with that of 0.5.0 on one machine, and its shard uses about 8% more CPU time. On separate machines, its last site took longer in every pair.

The whole round, from 0.5.0 to `09bf17ec`, was timed again in the same way. Each cell has three alternating runs.

| Figure, s | 0.5.0 | `09bf17ec` |
| --- | --- | --- |
| A wide day's CPU time without hashing | 0.84, 0.60, 0.57 | 0.70, 0.64, 0.67 |
| `benchmarks.duplicate_rows`, without an option | 0.73, 0.73, 0.64 | 0.69, 0.76, 0.89 |
| With `row_id_column` | 1.04, 0.99, 0.88 | 0.96, 1.03, 1.13 |
| With `unit_pattern` | 0.91, 0.87, 0.82 | 1.06, 1.03, 1.15 |
| The small night's p50 | 0.205, 0.218, 0.202 | 0.235, 0.195, 0.252 |
| Its p99 | 0.425, 0.351, 0.352 | 0.399, 0.328, 0.423 |

Only `unit_pattern` is outside the range of 0.5.0, by about 20%. The further pass of `equal_rows = "never"` was not timed here.

The round was timed once more at `ad5f9738`, with the first two commands of this section. Each cell has three alternating runs, and all ranges overlap.

| Figure, s | 0.5.0 | `ad5f9738` |
| --- | --- | --- |
| Reading a wide day | 1.19, 1.08, 1.11 | 1.08, 1.11, 1.06 |
| Its CPU time | 2.63, 2.30, 2.33 | 2.27, 2.35, 2.27 |
| The small night's median night, p50 | 0.244, 0.247, 0.196 | 0.231, 0.233, 0.218 |
| Its p99 | 0.489, 0.406, 0.325 | 0.414, 0.380, 0.371 |
