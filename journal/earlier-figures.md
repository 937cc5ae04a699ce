# Earlier figures, with their methods and targets

All but [the last section](#later-figures) are of 0.1.0 and 0.2.0.
Unless a section says otherwise, figures come from an otherwise idle AMD EPYC virtual machine with 32 vCPUs and 128 GiB,
under Python 3.11, with real syncs, TLS and signatures. A cell gives the median and, in brackets, the range. These machines
are noisy: treat differences under 20% as ties. The baseline is commit `a4d63cb`, the first working version.

## Fleet night

340 sites with 3 replicas each, 4 witnesses and 1 shard share the machine with 340 releasers and 340 auditors, which poll
each second. The sites release 13,600 queries over 2,000,000 rows, spread by Zipf. The time runs from the common start to each site's
verified receipt. Gates keep their connections open, as their periodic rechecks do through an idle day. Every value is checked against
a plain reference, and every run passes the history checker, without its checks of proxied traffic.

| Form | What is timed |
| --- | --- |
| Python API | A resident process connects, reads its file and releases |
| `releaser serve` | From the send time. Its scheduler has connected, read and announced before, and here also waits for the receipt |
| `egressgate release` | The whole command, from the start of its process |

Each row is three runs, alternating with 0.1.0, whose launcher gave the vendor's nodes a higher CPU priority. Nothing has
one now. The API's row takes each run's median night (the slower of the middle two of four).

```sh
python -m benchmarks.fleet_night --nights 1 --forms api api api api serve command --fault-nights 1 --idle-seconds 1
python -m benchmarks.roofline
```

| Night | p50, s | p99, s | Maximum, s | p99 of 0.1.0, s | Roofline, s |
| --- | --- | --- | --- | --- | --- |
| **`releaser serve`** | 0.47 (0.46-0.50) | **0.58** (0.57-0.59) | 0.59 (0.57-0.59) | 0.64 (0.61-0.67) | 0.13 |
| **Python API** | 0.96 (0.87-1.07) | **1.05** (1.00-1.22) | 1.05 (1.00-1.23) | 0.78 (0.76-0.94) | 0.25 |
| The API's first night after the cluster starts | 0.79 (0.77-1.12) | 1.23 (1.21-1.35) | 1.24 (1.21-1.35) | 0.99 (0.86-1.12) | |
| The API, with 34 gate leaders, a shard replica and a witness killed, and 17 leaders paused, 0.2 s in | 1.01 (0.95-1.13) | 1.19 (1.15-1.30) | 1.19 (1.15-1.30) | 1.51 (1.32-1.54) | |
| **`egressgate release`** | 4.1 (3.6-4.9) | **5.5** (4.7-8.0) | 5.6 (4.8-8.0) | 4.7 (4.5-5.5) | 1.7 |

Every night delivered everything. Only the fault nights had elections, 51 each. The API's nine later nights had a p99 of 1.00 s
(0.94-1.22), against 0.76 s (0.70-0.94) for 0.1.0. Nights were seconds apart; a whole idle day was not measured. The index writes follow
a site's receipt by 2 to 5 s, and are not in these figures.

![Share of sites with a receipt over time, through the API: the median run has a p99 of 1.05 s, and that of 0.1.0 of 0.78 s](fleet-latency.svg)

The roofline counts only the operations that the protocol needs, each at its cost in a tight loop. Through the API, a site needs 23.5 ms of CPU:
noise 10.8, decoding 4.1, round trips 3.6, signatures 2.5, one handshake 2.1 and hashes 0.4. The command adds 139 ms to start Python with
TLS and the Parquet decoder. Syncs set the roofline of `releaser serve`.

The API's night uses 84 ms for each site: the gate leader 36, the releaser 23, the followers 14, the witnesses 4, the shard 4 and the auditor 2.
That fills 0.89 s of all cores. 0.1.0 uses about 60 ms; most of the difference is that the releaser [asks every replica](../docs/threat-model.md) before it
sends totals, which takes three handshakes, and that three shard replicas each verify. Apart from OpenDP, the profile is flat: each message wakes one of 1,400 processes whose caches are cold, and
costs several times what it does in a loop. `releaser serve` uses 37 ms after its send time, and waits mostly for the event loops of the
witnesses and the shard. [journal/fleet-night.md](fleet-night.md) has each attempt.

| Target | Result |
| --- | --- |
| p99 at most 0.7 s | `releaser serve`: met. API: **missed** |
| p99 at most 2x the roofline | `releaser serve` 4.5x, API 4.2x, command 3.2x: **missed** |
| No slower than 0.1.0 | `releaser serve`: met. API 1.3x, command 1.2x: **missed** |
| Maximum at most 2x the p99, all delivered, no election | met |
| With faults, a maximum within 2 election timeouts (2 s) of the fault-free one | 0.15 s more: met |
| Auditor poll p99 at most a quarter of the night's | API: at most 0.21 s and 15%, met. `releaser serve`: 0.19 s (0.04-0.20), up to 35%, **missed** |
| Auditors slow the night by at most 10% (`--compare-auditors`) | 6% (2 to 10, by run), measured on 0.1.0: met |
| Idle: at most 2 cores and 16 GiB, ready in under a minute | 0.75 cores (0.74-0.76), 14.0 GiB, 12 s (12-13): met |

The next two cases were measured on 0.1.0.

**Full size.** With 2,000,000 rows at each of the 340 sites, one run took 45 s at the maximum (p50 26 s) and delivered
everything. All sites read the same file from the page cache, 32 at a time:
`--rows-per-site 2000000 --releaser-processes 32 --nights 1`.

**One query for each request** (`--single-query --rows 200000`, six nights in three runs on a busy host). With one request in
flight at each site, the fleet releases 930 a second (860-1,050). The roofline is 3,100, set by syncs, so the target of half of it
is **missed**. Each release costs 22 ms of CPU across the nodes and clients, 10 of them in the gate leader, and the one shard
leader is about 80% busy. With `--concurrency 10`, requests share commits: one run gave 2,240 a second (1,920-2,590 over three
nights), while the auditors' poll p99 rose as far as 4.1 s.

## Separate machines

These ran on 8-core AMD EPYC virtual machines, with the vendor 80 ms from the sites and each site's replicas on different machines. Traffic
runs through tunnels that use the machines' own cores, and the machines differ in speed. A cell gives the median night and, in brackets, **the
worst**. Every value was checked, everything was delivered, and the history checker found no violation. It saw no proxy records, and took one
client machine's sites at a time. [journal/fault-matrix.md](fault-matrix.md) has the method, the commits and the runs.

```sh
python -m benchmarks.fleet_hosts provision --dir DIR --sites 340 --gate-hosts ... --vendor-hosts ...
python -m benchmarks.fault_matrix run --dir DIR --host HOST --releaser-processes 16 ...  # On every machine; see --help
python -m benchmarks.fault_matrix report FILES
```

| Without a fault | Nights | p50, s | p99, s | Maximum, s | Elections in all |
| --- | --- | --- | --- | --- | --- |
| 340 sites on 6 gate machines, 3 of them with the clients; 4 vendor machines | 69 | 0.85 (0.96) | 1.24 (1.70) | 1.37 (1.97) | 0 |
| The same with version 0.1.0 | 22 | 0.65 (0.76) | 0.88 (1.24) | 1.04 (1.57) | 0 |
| The same with five replicas for each gate | 15 | 1.05 (1.22) | 1.55 (1.76) | 1.71 (1.88) | 0 |
| **3,400 sites on 40**; 8 shards on 3 machines and 8 witness groups on 4 | 11 | 1.07 (1.16) | **1.71** (1.79) | 2.07 (2.52) | 1 |

The night is 0.2 to 0.4 s slower than in 0.1.0, against a target of no slower: **missed**. The 3,400 sites **miss** their target of 1.5 s. The gate
machines' CPU limits both, and a site needs about a third more of it than in 0.1.0. A fleet's first night, not included, takes 0.4 to 0.9 s longer.

### The fault matrix

Times are seconds **added** to the median fault-free night of the same run. Each fault was aimed at three replicas in turn, and arrived both 1 s
before a night and at its peak, which makes six nights. The next night is one of three in which it was still there. A fault of gate leaders affects
34 sites at once. Elections and the auditors' poll p99, whose target is 0.5 s, are those of the worst night.

| Fault, with 340 sites | p99 | Maximum | Next night's p99 | Its maximum | Elections | Polls | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Sites cannot reach a shard machine, but its peers can | +0.29 (+0.41) | +0.17 (+0.40) | +0.05 (+0.08) | -0.02 (-0.01) | 0 | 0.24 | +0.3: **worst night missed** |
| That machine's link is capped at 10 Mbit/s | +0.29 (+0.41) | +0.24 (+0.49) | +0.13 (+0.14) | +0.05 (+0.20) | 0 | 0.21 | +0.3: **worst night missed** |
| Its syncs take 0.4 s | +0.10 (+0.23) | +0.22 (+0.37) | +0.04 (+0.36) | +0.14 (+0.32) | 0 | 0.23 | +0.3: **worst night missed** |
| A machine with a witness and a shard replica is cut off | +0.20 (+0.32) | +0.12 (+0.28) | +0.05 (+0.05) | +0.02 (+0.04) | 1 | 0.20 | +0.3: **worst night missed** |
| A gate machine and a shard machine are cut off together | +0.50 (+0.69) | +0.46 (+0.59) | +0.31 (+0.48) | +0.33 (+0.37) | 118 | 0.28 | +0.75: met |
| A gate's leader hangs | +0.17 (+0.27) | +0.14 (+0.31) | +0.00 (+0.03) | -0.04 (+0.07) | 34 | 0.28 | +0.5: met; then +0.05: worst maximum missed |
| A gate leader's syncs take 2 s | +0.24 (+0.40) | +0.28 (+0.39) | -0.09 (+0.03) | -0.10 (-0.09) | 34 | 0.20 | +1, then +0.05: met |
| A gate leader's syncs take 8 s | +0.27 (+0.42) | +0.27 (+0.37) | +0.04 (+0.05) | -0.05 (+0.07) | 34 | 0.20 | +1: met; then +0.05: worst maximum missed |
| One gate machine cannot reach the vendor | +1.08 (+1.26) | +1.25 (+1.33) | +0.26 (+0.35) | +0.24 (+0.52) | 108 | 0.41 | +1.5: met |
| 2% of the packets to and from the vendor are lost | +0.03 (+0.21) | +0.03 (+0.22) | +0.13 (+0.15) | +0.04 (+0.12) | 0 | 0.20 | |

Fault-free nights themselves exceed their median by up to 0.3 to 0.6 s, which is more than any of those misses. In 0.1.0, the first two faults held
the night for 8 to 13 s, when they were removed after 10 s. The following have three nights each, with the fault at the peak.

| Fleet and fault | p99 | Maximum | Next night's p99 | Its maximum | Elections | Polls | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Five replicas: the leader hangs | +0.13 (+0.14) | +0.13 (+0.14) | -0.01 (+0.02) | -0.03 (+0.02) | 34 | 0.28 | Met |
| Five replicas: its syncs take 2 s | +0.25 (+0.33) | +0.26 (+0.26) | -0.11 (+0.00) | -0.15 (-0.12) | 34 | 0.20 | Met |
| Five replicas: two machines cut off | +0.58 (+0.85) | +0.64 (+0.74) | +0.09 (+0.16) | +0.00 (+0.26) | 118 | 0.37 | **Worst night missed** |
| Five replicas: a machine cannot reach the vendor | +1.12 (+1.15) | +1.19 (+1.34) | +0.18 (+0.22) | +0.34 (+0.38) | 65 | 0.21 | Met |
| 3,400 sites: two machines cut off | +0.48 (+1.21) | +0.64 (+1.47) | +0.00 (+0.22) | +0.07 (+0.19) | 159 | 0.27 | **Worst night missed** |
| 3,400 sites: a machine cannot reach the vendor | +0.38 (+0.46) | +0.94 (+1.17) | +0.01 (+0.18) | -0.04 (+0.00) | 115 | 0.20 | Met |

**A backlog of seven nights** (`--faults drain`, one run). While no shard was reachable, 3,215 of the 3,400 sites logged seven nights. All three replicas of every
shard held them 12.9 s after the outage ended, and no replica exceeded 459 MiB. At the CPU time of a usual night the shards need 4.8 s, so the target
of twice that plus 5 s is met. The other 185 sites released one night meanwhile: median 0.5 s, maximum 6.5 s.

### The vendor's capacity

`benchmarks.vendor_load` ran scripted sites, with real TLS, signatures and syncs, against the seven vendor machines above. Each site had its connections
open, and every receipt was verified. These are three rounds of one run.

| Case | Result | Target |
| --- | --- | --- |
| `night`: 34,000 sites on 40 machines each have 40 releases cosigned, and deliver them | The last receipt after 9.8, 9.7 and 10.8 s; half after about 5 s | 6 s: **missed** |
| `deliveries --sites 340`, from 8 machines with no added delay: one release at a time, to the three shard machines | 6,870, 6,960 and 7,090 a second | 8,000: **missed** |

The gates of 34,000 sites would take 400 of these machines. Their weekly merge is timed [below](#merging-verifying-and-other-commands). Its version is one record of 19 MiB plus the model,
within the [limit](../docs/models.md#memory-disk-and-size-limits) of 60 MiB,
and a vendor can enrol at most 65,536 sites.

## One release, and failover

`benchmarks.single_release` beside Tessera 1.0.4 (POSIX storage, fastest settings, one node, no witnesses), and
`benchmarks.failover --etcd BINARY` beside a 3-member etcd 3.6.5. Three runs of 90 requests or 10 trials.

| Case | egressgate, ms | Peer, ms | Target |
| --- | --- | --- | --- |
| Consecutive releases, to a verified proof | 16 (14-17) | 110 (108-110) | At most half: met |
| One release on an idle log | 17.5 (17.3-18.4) | 8.8 (7.8-9.6) | At most half: **missed** |
| Outage after the leader is killed | 70 (70-75) | 1,192 (1,192-1,217) | At most half: met |
| Outage after the leader is paused | [Below](#a-hung-slow-or-isolated-leader) | 1,197 (1,167-1,387) | No longer: met |

On an idle log, Tessera is one process that writes local files. A release has two replicated commits and a witness's sync in
sequence, while half of Tessera's time is less than Tessera's own first write. These ran on 8 cores each, beside light other work.

## A hung, slow or isolated leader

`python -m benchmarks.leader_faults`: one site on one busy machine, with a new client for each release and an auditor that polls.
A fault-free release takes 0.07 to 0.10 s. The first row has the median and range of four runs, and the others one run, in seconds.

| Fault | First release | Later releases, at most | Longest poll | Target for the first |
| --- | --- | --- | --- | --- |
| The leader hangs | 0.49 (0.47-0.67) | 0.11 | 0.26 | +0.5: **missed** in one run of four |
| Its syncs take 2 s | 0.43 | 0.07 | 0.10 | +1: met |
| Its syncs take 8 s | 0.44 | 0.09 | 0.12 | +1: met |
| It alone cannot reach the outside | 1.00 | 0.10 | 0.05 | +1.5: met |
| The same, just after a shard outage | 0.99 | 0.11 | 0.04 | +1.5: met |
| A witness hangs | 0.07 | 0.08 | 0.20 | +0.3: met |

The load average was up to 28 on 32 cores. Followers whose own timers are late wait longer before they replace a leader ([Failover](../docs/failover.md)).

## Wide updates

One site releases a wide update whose noise was [drawn in advance](../docs/threat-model.md#noise-in-advance). The time runs from the totals to the
verified receipt, so it covers encoding, hashing, replication, delivery and verification. The roofline is the measured time of a release of one
value, 30 ms (28-34), plus what the bytes need in a tight loop: five TLS transfers, six hashes, two syncs and one conversion to floats. A cell is
three runs of five releases, **on a busy machine** (load average 20).

```sh
python -m benchmarks.wide_release --noise-sampler native --releases 5
python -m benchmarks.fleet_night --rows 10000 --dimension 7680 --update-queries 1 --noise-sampler opendp   # the same in a fleet
```

| Values | Time, ms | Slowest release, ms | Roofline, ms | Ratio |
| --- | --- | --- | --- | --- |
| 7,680 | 36 (36-43) | 49 | 34 (29-36) | 1.2 (1.1-1.2) |
| 61,440 in 8 queries | 61 (54-75) | 106 | 39 (38-42) | 1.6 (1.4-1.8) |
| 100,000 in 2 queries | 79 (68-89) | 97 | 50 (46-52) | 1.6 (1.3-1.9) |
| 1,048,576 in 16 queries | 461 (459-480) | 957 | 221 (212-243) | 2.1 (2.0-2.2) |

The draw itself costs the leader 17 to 19 µs of CPU time for each value with OpenDP, and 0.34 to 0.39 µs with `noise_sampler = "native"`, on the same
busy machine. The part of it that outlasts the releaser's read adds to the time. [journal/wide-payloads.md](wide-payloads.md) has the profile.

## Beside Flower

24 sites hold 10,000 rows, spread by Zipf. Each reads its Parquet file, clips each contract's 7,680-value update, sums, adds Gaussian noise and
sends the result. The time ends at the last site's verified receipt, or at Flower's sum, and every value is checked against a plain reference.
Both systems ran alternately, three times each, pinned to the same 8 cores of **a shared machine** (load average 17 to 41 on 32 cores).

```sh
python -m venv /tmp/peers && /tmp/peers/bin/pip install -r benchmarks/requirements-peers.txt
taskset -c 24-31 python -m benchmarks.flower_round --peer-python /tmp/peers/bin/python --rounds 2   # or --form legacy --rounds 4
taskset -c 24-31 python -m benchmarks.fleet_night --sites 24 --dimension 7680 --update-queries 1 --rows 10000 \
  --nights 2 --forms api serve --noise-sampler opendp   # or native
```

| System | First night or round, s | Later ones, s |
| --- | --- | --- |
| **egressgate, OpenDP sampler** (the default) | 0.81 (0.76-1.15) | **0.90** (0.81-0.94) |
| egressgate, native sampler | 0.41 (0.41-0.42) | 0.45 (0.38-0.49) |
| **Flower 1.42, SuperLink and SuperNodes with TLS** | 10.6 (8.8-12.5) | **10.2** (8.3-11.6) |
| Flower 1.42, deprecated `start_server` without TLS | 1.05 (1.02-1.08) | 0.25 (0.20-0.31) |
| `releaser serve` from its send time, OpenDP sampler | 0.14 (0.13-0.15) | 0.12 (0.11-0.12) |
| `releaser serve` from its send time, native sampler | 0.14 (0.13-0.18) | 0.13 (0.12-0.14) |

The default night is 11 times faster than Flower's supported deployment, which polls for messages and starts a process for each one. It is 3.5 times
**slower** than the deprecated server's later rounds. `releaser serve` reads and draws its noise before the send time, so its rows are not comparable with Flower's.

| Within that time | egressgate | Flower, as run |
| --- | --- | --- |
| Noise | An exact discrete Gaussian, added by the gate | NumPy floats, added by the client's own code |
| Privacy budget | Charged at the site, and synced on a majority of 3 replicas | None. Its optional accountant runs in the server's strategy |
| Record of what left the site | A signed Merkle log, cosigned by witnesses, and a verified receipt | None |
| The server's copy | Replicated and synced | In memory. The SuperLink has an optional database |
| Sum over sites | **Not included**: the merge is weekly | Included |
| Sending code to sites | None | The SuperLink's first round distributes the app |

Flower also offers secure aggregation, which was not timed and which egressgate lacks.
[journal/comparisons.md](comparisons.md#flowers-round) has the method and each run.

## Five years of history

`benchmarks.long_history`: a site with 73,000 releases beside a new one, measured alternately five times. The target is 1.2x.

| Measure | Five years | New |
| --- | --- | --- |
| A night, from totals to receipt | 42 ms (34-47) | 43 ms (31-44) |
| A follower's restart | 0.44 s (0.44-0.68) | 0.68 s (0.44-0.69) |
| Resident memory after the restart | 54.3 MiB | 54.1 MiB |
| Resident memory of the leader, never restarted | 78 MiB, level from the fourth year | 67 MiB |

An empty replica rebuilds at 42,000 releases a second (32,000-50,000), against a target of 10,000.

## One shard, and years of running

`python -m benchmarks.vendor_load deliveries`: 340 scripted sites each deliver one release at a time to one shard, and every receipt is
verified. With `--dir`, it also runs against a cluster of 0.1.0. In three alternating pairs of runs beside other work, the shard took
**2,260** deliveries a second (1,900-2,330), and 0.1.0 took 1,500 (1,370-1,620). That is 1.5 times, so the target of 2.5 times is **missed**.

Each replica's event loop is the limit. Its roofline is 90 µs for each delivery to the shard, while a thread verifies the checkpoints'
signatures. The rest is a [flat profile](vendor-throughput.md). To use more cores, run more shards: `vendor init --processes N`.

`python -m benchmarks.memory_soak`: one site makes a million releases, 68 years of nights, and reconnects after every thousand. No node
restarts, and every value is checked. Cells give the largest resident size of a role in one run, in MiB.

| Releases | Gate leader | Gate follower | Shard replica | Witness |
| --- | --- | --- | --- | --- |
| 1,000 | 70.2 | 56.5 | 56.8 | 53.6 |
| 100,000 | 75.0 | 60.8 | 59.9 | 54.3 |
| 500,000 | 75.9 | 61.3 | 61.5 | 54.4 |
| 1,000,000 | 74.3 | 62.8 | 61.2 | 54.0 |

## Merging, verifying and other commands

| Benchmark | Time | Floor | Ratio, with a target of 3x |
| --- | --- | --- | --- |
| `weekly_merge`: 340 sites, 95,200 releases | 1.04 s (0.98-1.08), 60 MiB | Reading and hashing, 0.32 s (0.32-0.42) | 3.1x (2.6-3.2): **missed** in two runs of three |
| The same, merged by 0.1.0, alternately | 1.22 s (1.18-1.30), 127 MiB | 0.36 s | 3.2x (3.0-3.7) |
| `weekly_merge --values 100000`: 340 sites, 1.9 GB, one run | 9.8 s, **126 MiB** | 5.9 s | 1.6x: met |
| 34,000 sites on 8 shards: 9,520,000 releases in one version, one run | **57 s**, with 153 s of CPU | 32 s | 1.8x: met |
| `verify_bundle --days 1826`: 73,040 releases, CPU time | 1.40 s (0.88-1.42) | Hashes and signatures, 0.43 s | 3.3x (3.2-3.5): **missed** |

The merge's sites are scripted, with 4 to 28 nights each, and deliver to real shards and witnesses. Every value is checked against a plain
reference. The merges ran on 12 cores, shared with the nodes, of a busy 32-core machine. Sizes are the main process's peak resident memory.
The floor is one process. At 340 sites a merge adds six reader processes of up to 65 MiB each, and takes 2.8 to 4.0 s of CPU against 1.1 to 1.3 s
in 0.1.0; in one process, as on two cores, a dry run takes about 1.6 s. The 34,000 sites are the data of `weekly_merge --sites 34000 --shards 8`,
which takes 7 minutes and 17 GB to deliver. That row times the whole `model merge` command with default settings, and `model verify` took 39 s
and 1.0 GiB. 0.1.0 ran against the
same nodes (`--operator-python`). It asks no witness whether a mirror is behind, and its three runs with 100,000 values were stopped after 70 s,
deliveries and checks included, so it has no figure there. [journal/merge-streaming.md](merge-streaming.md) has the profile.

The whole `verify` command takes 0.32 s (0.25-0.43) for a quarter and 1.82 s (1.70-2.06) for five years. On a small site, every
client command takes under half a second. On one with three years of history, `release` takes 0.53 s, a first `audit` 2.2 s and
a later one 0.69 s. These were measured beside other work; [journal/command-times.md](command-times.md) has the rest.

## Reference site

The whole `egressgate release` command, from process start to verified receipts, on a running cluster: 2,000,000
shuffled rows in default Parquet (548 MiB, in the page cache), 100,000 contracts of skewed size, a float32[64] update and
40 queries. Every answer is checked against a plain reference. Contenders run alternately, pinned to the same cores of an
otherwise idle 32-vCPU AMD EPYC virtual machine. The first two tables are of version 0.1.0.

```sh
python -m benchmarks.reference_site --peers pyarrow-table pyarrow-stream
python -m venv /tmp/peers && /tmp/peers/bin/pip install -r benchmarks/requirements-peers.txt
python -m benchmarks.reference_site --peer-python /tmp/peers/bin/python --peers polars duckdb pipelinedp
```

| Program | 1 core, s | 4 cores, s | Peak MiB, 1 / 4 cores |
| --- | --- | --- | --- |
| **egressgate** | **1.57** (1.38-2.00) | **0.87** (0.74-1.67) | 512 / 929 |
| pyarrow 27, decoding only, `read_table` | 1.61 (1.02-4.86) | 1.32 (0.70-1.66) | 2,192 / 2,531 |
| pyarrow 27, decoding only, in small batches | 0.84 (0.75-1.80) | 0.60 (0.54-1.05) | 123 / 260 |
| Polars 2.2, the same clipped sums | 7.26 (6.72-11.49) | 3.42 (2.35-6.18) | 1,939 / 2,116 |
| DuckDB 2.0, the same clipped sums | 7.28 (6.57-10.35) | 5.04 (3.25-7.71) | 1,129 / 1,532 |
| PipelineDP 0.3, local backend, with its own bounding | 138 (128-141) | single-threaded | 2,258 |

Cells give the median of three medians of three runs, and the range of all nine. PipelineDP ran three times, beside the
others on a core of its own. The host's other tenants were busy, so the ranges are wide. Polars and DuckDB run one
aggregation per filter, with no validation, noise or gate.

| Target | 1 core | 4 cores |
| --- | --- | --- |
| At most 1.5x the time to decode with `read_table` | 0.98x (1.35x): met | 0.66x (1.05x): met |
| The same, against decoding in small batches | 1.9x (1.8x): **missed** | 1.44x (1.36x): met, within the noise |
| At least 4x faster than the better of Polars and DuckDB | 4.6x (4.8x): met | 3.9x (3.2x): **missed** |
| At least 100x faster than PipelineDP | 88x (92x): **missed** | 159x (173x): met |
| Peak memory at most 1 GiB | met | met |

Each cell gives the ratio of the medians and, in brackets, of the fastest runs. The roofline on one core is 0.96 s: 0.84 s to
start Python and decode, 0.08 s for 3.1 GB of memory traffic at 37 GB/s, and 0.04 s at the gate. The gap is memory latency,
because each row updates a 624-byte cell at a random address, then clipping and further imports. On four cores, start-up is
serial and takes 0.2 s, and the rest keeps about three cores busy. A Parquet decoder of our own saved 0.3 s on one core, and
was rejected as a second parser of untrusted files. [journal/releaser-kernel.md](releaser-kernel.md) has each attempt.

On the idle machine, alternately, 6 runs each, this version is 5 to 10% slower than 0.1.0:

| Version | 1 core, s | 4 cores, s | Peak MiB, 1 / 4 cores |
| --- | --- | --- | --- |
| 0.2.0 | 1.66 (1.54-1.89) | 0.96 (0.90-1.02) | 481 / 820 |
| 0.1.0 | 1.50 (1.41-1.62) | 0.91 (0.79-0.92) | 508 / 910 |

About 0.05 s of that is new checks: folding the units' labels, and validating dictionary indexes. A profile does not separate the rest from noise.

### Other shapes

Each row changes the reference site by the options shown, on 4 cores. These runs shared the machine with other work, at a load average of 12
to 30, which makes them about 1.5 times slower than the table above. Times are the median and range of 3 runs.

| Options | Time, s | CPU, s | Peak MiB |
| --- | --- | --- | --- |
| `--api`: `release_outcomes`, without start-up | 0.94 (0.91-1.14) | 2.7 | 808 |
| `--rows 1000` | 0.50 (0.48-0.58); Polars 0.63, DuckDB 0.87 | 0.45 | 89 |
| `--rows 1000 --api` | 0.14 (0.10-0.15) | | 99 |
| `--dimension 8` | 1.02 (0.91-1.48) | 1.6 | 484 |
| `--dimension 4096 --rows 31250` | 1.11 (1.04-1.36) | 1.8 | 449 |
| `--key-kind binary` (16 random bytes) | 1.70 (1.48-1.74) | 3.4 | 800 |
| `--unit-shape one-row-per-unit` | 4.59 (4.09-6.19) | 10.2 | 1,018 |
| `--format arrow` | 1.41 (1.30-1.46) | 2.8 | 620 |
| `--format csv --rows 500000` | 2.79 (2.17-2.82) | 6.2 | 327 |
| `--format jsonl --rows 500000` | 2.70 (2.69-3.29) | 5.9 | 307 |

With one row for each unit, the sums exceed the default [memory limit](../docs/outcome-files.md#memory), so the file is read several times. pyarrow
decodes one column of a row group on one thread, so a file with one row group and a wide vector gains little from more cores.

### What an agent writes

The reference site's 2,000,000 rows as 20,000 [parts](../docs/outcome-files.md#parts) from `OutcomeWriter`: the whole command, on 4 cores, with the listing
and the checksums. The target is twice the time of one Parquet file on the same machine.

| Options | Machine | Time, s | One file, s | Ratio | CPU, s | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `--format table-parts`: `write_table`, 682 MiB | Idle, 6 runs | 1.83 (1.61-1.97) | 0.96 (0.90-1.02) | 1.9: met, but 2.1 in the worst of three rounds | 3.7 | 800 |
| `--format row-parts`: `write_rows`, 1,374 MiB | Shared, 3 runs | 3.09 (2.92-3.89) | 1.46 (1.16-2.53) | 2.1, and 2.5 for the fastest runs: **missed** | 5.5 | 738 |

The rooflines are 0.6 s and 0.9 s: start-up, then reading, checksums, summing and, for rows, scanning 400 MB of JSON, on four fully used cores.
The largest gap is the listing, which is serial and takes 0.3 to 0.5 s. A run of parts is slower if its rows lack keys, or if one column mixes
vectors of floats with other cells, which are then all parsed as text. Parts that alternate between formats or schemas are decoded one by one.

`python -m benchmarks.agent_writes` times a call with 100 rows, with its syncs. Cells give ms of CPU, from three runs on the idle machine. The
file system dominates, so only the first row is more than a tie. The last column leaves it out, and is the fastest of 30 runs on the shared one.

| Call | 0.1.0 | Now | Encoding alone: JSON Lines, now |
| --- | --- | --- | --- |
| `write_table` | 1.69 (1.54-2.98) | 1.11 (0.89-1.55) | |
| `write_rows` | 1.76 (1.42-2.52) | 1.61 (1.02-1.74) | 0.34, 0.12 |
| `write_rows`, vectors of 8 values | 1.35 (0.67-1.92) | 1.50 (0.78-1.65) | 0.10, 0.10 |
| `write_rows`, no vector | 1.32 (0.62-1.49) | 1.52 (0.71-1.65) | 0.07, 0.06 |

[journal/small-files.md](small-files.md) has the profile and each attempt.

## Later figures

"Repeated rows" and "Wide vectors" were measured during the work on 0.5.0, "340 sites on one machine" during that on 0.4.0, and the rest with 0.3.0.
"Separate machines" have 8 vCPUs each, packets of 1,500 bytes under CUBIC, and 80 ms between the sites and the vendor. Their traffic runs through tunnels that use their own cores.

### A customer's night

Eight timed sites each read 2,000,000 rows of Parquet from an object store, and release 40 queries through the Python API, while 332 smaller sites
release too. The time runs from the start of reading to the verified receipt, on separate machines, after all idle connections were closed. Each timed
releaser has four cores, and the [store's mock](#reading-from-an-object-store) has its machine's other four. Half of the timed sites have one file, and half have 200.

```sh
python -m benchmarks.fleet_hosts provision --dir DIR --sites 340 --store-sites 8 ...
python -m benchmarks.fault_matrix run --dir DIR --host HOST --store-hosts ... --close-connections --fleet-delay-seconds 0.8 ...
python -m benchmarks.fault_matrix report FILES
```

| Night | Samples | p50, s | p99, s | Maximum, s |
| --- | --- | --- | --- | --- |
| No fault | 272 | 2.6 | **4.6** | 4.9 |
| A vendor machine is lost | 72 | 2.6 | 4.7 | 4.7 |
| A vendor machine and a gate machine are lost | 136 | 2.8 | 4.4 | 4.7 |
| The first night after every process started | 24 | 3.1 | 5.8 | 5.8 |
| No fault, with version 0.2.0 | 32 | 31.0 | 46.3 | 46.3 |

All 340 sites delivered everything, and the history checker found no violation. The table pools three runs, whose p99 was 2.8, 4.6 and 4.9 s.
In the slow samples, the same read took 7 to 9 s of CPU time instead of 4 to 6.

`releaser serve` reads and prepares its connections before its send time, so from then on a release needs only two round trips to the vendor, which take about 170 ms.
`benchmarks.site_night` timed nine nights of one site on 2-vCPU machines.

| The gate's connections to the vendor | Median, ms | Worst, ms |
| --- | --- | --- |
| Stayed open | 259 | 282 |
| Were closed during the day | 250 | 275 |
| Were dropped silently by a firewall | 257 | 274 |

### Reading from an object store

`compute_totals` lists and reads 2,000,000 rows on four cores of one machine, for 40 queries. A row has a float32[64] update, and 500 bytes of text that
no query reads. The store is a mock of S3 over HTTP, with 25 ms to the first byte, 80 MB/s for each connection and 5,500 requests a second. The slow store delays 1% of
requests by 2 s, and answers 2% with 503. Polars 2.2 and DuckDB 2.0 compute the same sums from the same store, with their default I/O settings.
Cells are seconds: the median of three alternating runs and, in brackets, the range.

```sh
python -m venv peers && peers/bin/pip install -r benchmarks/requirements-peers.txt
python -m benchmarks.store_read --seed 7 --faults --timeout 60 --peers polars duckdb --peer-python peers/bin/python \
  --cases parquet:1 parquet:200 parquet:2000 parquet:20000    # needs Go
```

| Parquet files | The store's roofline at 64 connections | Local files | **Store** | Slow store | Polars | DuckDB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.16 | 0.80 | **1.59** (1.44-1.77) | 1.66 | 3.41 | 25.1 |
| 200 | 0.24 | 1.24 | **1.87** (1.85-2.27) | 2.03 | 5.74 | 14.2 |
| 2,000 | 1.00 | 2.99 | **4.56** (4.15-4.58) | 4.42 | 20.9 | 6.00 |
| 20,000 | 8.48 | 10.0 | **15.4** (14.9-16.0) | 16.1 | Over 60 | 14.7 |

CPU time limits the read, and with thousands of Parquet files DuckDB is about as fast. The releaser peaks at 656 to 909 MiB, and the peers at 1.9 to 3.2 GiB.

### Repeated rows

`compute_totals` reads 2,000,000 local rows for the 40 queries, on four cores of one machine. They are 1,600,000 tasks with UUIDs as IDs, and a quarter of those again in a second file.
The variants alternate in fresh processes. With `row_id_column`, the totals must equal those of the distinct rows bit for bit.

```sh
taskset -c 0-3 python -m benchmarks.duplicate_rows --format parquet --python PYTHON_OF_0.4.0
taskset -c 0-3 python -m benchmarks.duplicate_rows --rows 20000000 --dimension 2 --repeats 1 --memory-limit-mib 512
```

| Format | Runs | 0.4.0: median (worst), s | No option | `row_id_column` | `unit_pattern` |
| --- | --- | --- | --- | --- | --- |
| Parquet | 5 | 0.69 (0.76) | 0.71 (0.76) | **1.09** (1.30) | 0.78 (0.80) |
| Arrow | 5 | 0.56 (0.61) | 0.58 (0.64) | 0.78 (0.79) | 0.62 (0.72) |
| Parts of `write_table` | 3 | 1.84 (1.94) | 1.70 (1.80) | 1.88 (1.99) | 1.59 (1.89) |
| CSV | 3 | 4.78 (4.99) | 4.82 (4.88) | 5.02 (5.23) | 4.73 (4.91) |

20,000,000 rows of Parquet with `row_id_column` need several [passes](../docs/outcome-files.md#memory). Each ran once. These and the last two formats above ran at the same time, on separate cores.

| Units | `memory_limit_mib` | Peak, MiB | Time, s |
| --- | --- | --- | --- |
| 800,000, of skewed sizes | 1024 | 961 | 21 |
| The same | 512 | 476 | 58 |
| One has most rows (`--unit-shape one-hot-unit`) | 512 | 480 | 44 |

### Wide vectors

`compute_totals` reads local files of float32 gradients with 300,000 values, unless stated, on three or four threads and under the default memory limit. The reference is one NumPy thread on the same
integer grid, with no memory limit, and the totals must agree. Cells are medians of three or seven alternating runs, in CPU seconds. The manifest's digests are timed alone and subtracted;
they cost 0.7 s a GB. **The machine was busy,** with a load average of 25 to 70, and single runs vary by up to 40%.

```sh
python -m benchmarks.wide_vectors --units 1500    # writes 1.8 GB to TMPDIR
python -m benchmarks.wide_vectors --units 2500 --rows-per-unit 2 --format parquet --writer pyarrow
```

| Input | Units | Rows for each | Peak, MiB | Releaser | NumPy | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Parts | 1,500 | 1 | 119 | 0.40 | 1.7 | 0.24 |
| Parts | 2,000 | 2, scattered | 156 | 2.1 | 4.4 | 0.48 |
| Parts | 125 | 8, together | 119 | 0.19 | 0.51 | 0.37 |
| Parts, float16 | 4,000 | 1 | 149 | 1.5 | 3.7 | 0.41 |
| Parts, 131,072 bfloat16 | 3,200 | 1 | 108 | 0.36 | 1.4 | 0.25 |
| Parts, 1,081,344 values | 300 | 1 | 173 | 0.34 | 1.4 | 0.24 |
| Parts, 4,194,304 values | 280 | 1 | 295 | 1.7 | 4.0 | 0.41 |
| Parquet of pyarrow | 250 | 2, scattered | 144 | 0.31 | 1.3 | 0.23 |
| Parquet of pyarrow | 2,500 | 2, scattered | 149 | 2.5 | 16 | 0.16 |
| Parquet of pandas, 1,000,000 values | 300 | 1 | 180 | 0.41 | 3.2 | 0.13 |
| Parquet of Polars | 1,000 | 1 | 177 | 2.4 | 6.1 | 0.38 |
| Parquet of DuckDB | 500 | 2, scattered | 160 | 0.71 | 3.9 | 0.18 |
| Arrow of pyarrow | 2,000 | 2, scattered | 147 | 1.7 | 5.0 | 0.35 |
| Arrow of Polars | 4,000 | 1 | 133 | 1.3 | 2.4 | 0.52 |

Values that compress well, such as bfloat16 stored as float32, have ratios of 0.25 in pyarrow's Parquet, 0.69 in Polars', 1.0 in DuckDB's, and 1.3 in pyarrow's Arrow.
In sparse float16 parts, 20,000 units of two scattered rows peak at **168 MiB**, and take 10 times the CPU time of 2,000.

### 340 sites on one machine

340 sites with three replicas each share one machine with the vendor, their releasers, and auditors that poll each second. They release 13,600
queries over 2,000,000 local rows in all, spread by Zipf, on open connections. This mostly measures the CPU time of cold code in 1,400 processes.

```sh
python -m benchmarks.fleet_night --nights 1 --forms api api api api serve --fault-nights 1 --idle-seconds 1
```

| Night | p99, s | Worst maximum, s | p99 of 0.3.0, s |
| --- | --- | --- | --- |
| Python API | 1.10 (1.03-1.47) | 1.47 | 0.98 (0.90-1.31) |
| Its first night after the cluster starts | 1.37 (1.29-1.43) | 1.45 | 1.41 (1.24-1.49) |
| The API, with 51 gate leaders killed or paused, and a witness and a shard replica killed | 1.37 (1.33-1.63) | 1.94 | 1.35 (1.18-2.27) |
| `releaser serve`, from its send time | 0.85 (0.82-0.87) | 0.88 | 0.82 (0.64-0.93) |

Cells give the median and range of the nights of three alternating runs, at commit 4af9918.
Every night delivered everything and passed the history checker.
A whole run took 995 s of CPU time (960-1,048), and 982 s (860-1,129) with 0.3.0. The host delayed two runs of 0.3.0 and one of 0.4.0;
in the one pair that it did not delay, 0.4.0 took 12% more.

### The fault matrix of 0.3.0

`benchmarks.fault_matrix` runs that workload through the Python API on ten separate machines: six for the sites and four for the vendor. Without a fault,
the median night of each of five runs had a p99 of 1.3 to 1.6 s, and single nights ranged from 1.1 to 1.8 s, with no election. A difference within that spread is a tie.
The table gives the seconds that a fault **adds** to the p99, over two to six nights. A fault of gate leaders affects many sites at once.

| Fault | Median night | Worst night | Causes elections |
| --- | --- | --- | --- |
| A gate's leader refuses its clients | 0.0 | 0.1 | No |
| Clients cannot reach one replica, and another cannot reach the vendor | 0.2 | 0.3 | No |
| A gate machine cannot reach the vendor | 0.3 | 0.5 | No |
| A gate's leader hangs | 0.3 | 0.5 | Yes |
| A gate leader's syncs take 2 s | 0.3 | 0.4 | Yes |
| Sites cannot reach a shard machine | 0.3 | 0.4 | No |
| A shard machine's link is capped at 10 Mbit/s | 0.4 | 0.5 | No |
| A shard machine's syncs take 0.4 s | 0.1 | 0.3 | No |
| 2% of the vendor's packets are lost | 0.3 | 0.4 | No |
| A vendor machine is cut off | 0.5 | 0.7 | No |
| A shard machine is cut off 10 s after an outage | 0.5 | 0.6 | No |
| A gate machine and a shard machine are cut off | 1.0 | 1.2 | Yes |
| Connections are closed, and name lookups take 5 s | 1.4 | 1.6 | One |
| A firewall drops the open connections to the vendor | 1.1 | 1.2 | No |
| A firewall drops the open connections of every link | 1.6 | 2.2 | One |
| Every vendor machine reboots at the peak | 5.1 | 5.3 | No |

A rebooted node starts again after 2 s. With every link dropped, two sites once took 19.7 s. That did not recur in [one later run](fault-matrix.md#with-loss-detection-and-heartbeats)
of a development version between 0.3.0 and 0.4.0. There, a gate machine that cannot reach the vendor added 0.7 to 1.2 s, and the second row 0.9 to 1.5 s.
An audit takes 1.25 s, and 2.2 s if it can reach neither leader.
A backlog of seven nights at 319 sites drains in 4.0 s.

### The vendor's capacity in 0.3.0

These benchmarks run scripted sites with the product's own clients and timers, and with plans and budgets that differ.

| Benchmark | Case | Result |
| --- | --- | --- |
| `vendor_load night` | 19,838 sites release at once to seven separate machines, in one round | The last receipt arrives after 7.1 s |
| `vendor_load night` | 34,008 sites do so, in two rounds | 26 s, and over 60 s for one site. The shard machines' CPU is full, partly with their tunnels |
| `vendor_load night` | 4,250 sites overload three shard replicas on one core | All finish in 20 to 28 s, against 13 to 16 s without refusals and timers |
| `idle_fleet` | Idle sites and their auditors, behind a proxy that closes connections after 60 s | 1.3 to 1.7 requests a minute for each site |
| `idle_fleet` | The same, extrapolated from 1,000 sites to 34,000 | 2.4 to 2.7 cores |

A shard replica or a witness uses one core. To use more, run more of them: `vendor init --processes N`.
