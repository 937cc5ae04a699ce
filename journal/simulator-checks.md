# The faults and checks of the simulators

As of 0.5.0. `tests/README.md` has the commands, and [simulation](simulation.md) the design.

| `--simulator` | Runs | CPU per seed | Seeds in `make test` |
| --- | --- | --- | --- |
| `system` (default) | Gates, four witnesses, a shard and the model log, with the release, merge and audit clients | 0.6 s | 300 |
| `format-3` | The same as `system`, with site logs in format 3 in place of format 1 | 0.6 s | 50 |
| `paths` | The same services, with two releases under combined path faults | 0.4 s | 100 |
| `files` | The same as `format-3`, with totals and payload files in chunks of 12 bytes. Uploads abort, and faults delete a file from every replica | 1.5 s | 50 |
| `restore-files`, `admin-files` | `restore` and `admin` with such files | 2.5 s | 12 each |
| `restore` | The same services beyond the fault bound: all replicas of a site are restored, and the owner recovers it | 0.8 s | 50 |
| `admin` | The real command line against a provisioned site and vendor, in sequences with outages and restores | 1.2 s | 32 |
| `admin-erasure` | The same with erasures and retention periods, and a search of deliveries and shard disks for erased payloads | 2.2 s | 8 |
| `admin-vendor` | The same, while the vendor revokes the operator's certificate and rotates its key | 2 s | 8 |
| `shard-erasure` | A shard with random erasures and a retention period, and a search of its disks | 0.5 s | 12 |
| `shard` | A shard alone: deliveries and reads at any replica, with revoked keys and conflicting branches | 0.25 s | 100 |
| `rosters` | The same, with revocations that arrive before their entries | 0.25 s | 20 |
| `node` | Raft nodes under proposals and reads | 60 ms | 200 |
| `core` | The Raft core and storage, one event at a time | 25 ms | 200 |

## Faults

| Part | Faults |
| --- | --- |
| Process | Kill, pause, leadership transfer |
| Power | Loss on one host or a whole group; each unsynced write is lost, torn or kept |
| Disk | Old or empty copy, flipped bit, old or damaged database, full disk, failed sync, slow sync |
| Network | Loss, duplication, reordering, partitions in one or both directions, and single paths that drop or refuse |
| Time | Clock skew of up to 40 days; skipped days, across weekly budget periods |

Except in `restore`, data is lost only within the bound: fewer than half of a group until they are verified again, and
one witness. Clients time out, retry with changed input, and race each other. `test_slow_gates.py` also bounds the virtual time that a
hung, slow or isolated gate leader adds, for each replica and each step of a release.

## Combined path faults

`paths` draws any set of lasting faults: paths that drop packets, refuse connections, forget them or carry 500 bytes a second, and hosts that are dead,
hung, busy or slow to sync. It keeps only sets in which the releaser reaches a healthy majority, and that majority reaches a witness quorum and a
shard quorum. Two releases must then be delivered, with at most one election in all. Each gets 0.1 s of virtual time, plus 0.5 to 3 s for each fault,
and never more than 15 s. An audit beside the first must be proven. The checks below follow.

With a development version between 0.3.0 and 0.4.0, seeds 20,000 to 24,999 all passed, with 16 faults each on average:

| Delivered within | 0.1 s | 1 s | 5 s | 10 s |
| --- | --- | --- | --- | --- |
| The first release | 47% | 90% | 99.5% | 100% |
| The second release | 95% | 99.5% | 100% | 100% |

Links between replicas only drop packets here.

## Checks

`system` records the traffic and each disk's syncs, and judges them against the final logs. It recomputes trees, quorums
and spend itself. An exception or an error log from any node also fails the seed.

| Promise | Check |
| --- | --- |
| P1 | Every checkpoint and leaf that left was synced on a majority before it left, and is in the final log. Every acknowledgement has both quorums. |
| P2 | One payload left for each key: submitted totals plus a draw of the entry's sigma that no other payload has. No key is charged twice, no period exceeds its cap, and log time is never ahead. |
| P3 | Every signed tree and receipt is a prefix of the final log. No acknowledged entry is lost. No witness sees the model log beyond its mirror. No audit is `violated`, and a `proven` one covers every entry and version acknowledged before it began. |
| P4 | The versions list each release exactly once, and only after the shard stored it. A merge covers all earlier receipts, and defers no site for a file that every shard replica has. |
| P5 | No replica serves a smaller checkpoint than it served before, across restarts. |
| Files | Each rule for payload files holds. Every version can be recomputed, unless a payload that it needs was lost later. |
| Stop | No release commits after an acknowledged stop, until a resume that was signed after the stop is logged. |
| P7 | After healing, every committed entry is delivered with no client. A new release, a merge and an audit then succeed. |

`restore` checks what must hold even then: one payload for each key, no period over its cap, one witnessed history, and
a working site after the recovery. A witness may then log a conflict, because a restored site can sign again a size that no
quorum had cosigned. Each seed ends with one more restore, with every witness emptied and the shard down. The site may then fork
its log, and no second payload may reach the shard.

## Administrative sequences

`admin` draws about 20 steps: the owner's and the vendor's commands, releases, outages, wrong clocks, backups, and restores of any groups
or of the owner's directory. It then repairs every fault, and follows the runbooks.

```sh
python -m tests.simulation run 0 1000 --simulator admin
python -m tests.simulation shrink 17      # prints the shortest sequence that fails in the same way
python -m tests.simulation replay 0 --steps 'backup a; down shard-0; release 0; restore a gate; up; interrupt@30; recover'
```

A step with `@N` runs inside the next command, after N HTTP messages. It can kill that command, inject a fault, or run a second command.
The oracle reads only the commands' output, the traffic and the disks' bytes. It tracks which parties still hold each event.

| Property | Holds unless |
| --- | --- |
| Some division of the calendar into approved periods covers every release that reached a shard, within any lifetime cap. Each key has one payload. | The gate, the witnesses and the shards all lost the earlier release |
| Each release on a shard's disk, and each logged one that the gate kept, is delivered in a new audit. Every version can be recomputed. | A log may have forked, or the gate and the shards all lost the entries |
| A stop, closure, withdrawal or revocation that exited with 0 still binds. The owner's copy binds from the next `gate recover`. | Every holder was restored |
| No audit takes back a delivery that the same auditor has reported. | Its state was deleted |
| No command exits with 70, and none reports a failed verification other than `rollback`. | For the latter, a log may have forked |
| The lifetime spend covers the releases of every branch that a party still holds. | The site is closed |
| After healing, `gate recover` succeeds, and a release in the next period is delivered. | The site is closed |
| A merge then includes the site, and its audit is proven. | A log may have forked, or the model log and its mirror both lost entries |

A log may have forked if a checkpoint is lost everywhere, or if it signed another while it and its witnesses both lacked one.

To add a command, register a function in `admin/actions.py`. Put a fixed failure in `admin/regression_cases.py`: `make test` replays those,
and one seed in four varies them. The deployment has one site with three replicas, two shards and two witness groups. Some sites have their own witness,
or start in format 1. Offline keys, standard witnesses and `node move` are not covered, and only witnesses are lost for good.

## Mutations

Tests plant each defect by patching, and require a violation. `--help` lists them: 15 weakened forms of the restart rule,
one for each of 12 rules of the shard, five of them under scripted schedules,
and totals without noise, re-noising on retry, a draw of noise used twice, signing before commit, sending before quorum, a cursor that moves back,
an earlier resume that ends a stop, a witness quorum of two, witnessing the model log before mirroring it, and, for `restore`,
taking any mirror for a prefix. Eleven for `files` break the rules for payload files. Those for `admin` break each of its properties.

## Results

With a development version between 0.3.0 and 0.4.0, and new seeds from 6,000,000, all of 100,000 `shard`, 100,000 `node`, 100,000 `core`, 29,000 `system` and 17,500 `restore` seeds passed.
Of 35,000 `paths` seeds, one failed, because of a defect that is now fixed.
About one new `admin` seed in 1,000 fails, because of known issues.
`make test` requires every mutation to be caught.
Some defects fail only one seed in 100,000, so a few thousand passing seeds prove little. The journal lists
what long runs have found.

## Limits

The simulator does not run TLS, HTTP parsing, the file reader or the noise sampler. SQLite runs in memory, and loses only
whole transactions. Loop time runs at the same rate on all hosts. `tests/faults` covers real processes.
