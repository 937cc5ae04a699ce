# The fault matrix

**Problem.** One partly failed machine stalled every site of 0.1.0. Each fix was timed alone, in the simulator or on a small cluster.
Do they hold together, on separate machines, under a whole night's load?

## Method

`benchmarks.fault_matrix` runs on every machine. Each process starts its own nodes, injects its share of a fault and records its own clients. A
barrier aligns them, so a night starts as soon as the last one has been checked, about 4 s later, and one start of the fleet serves 50 to 60 nights.
A fixed schedule would have needed slots as long as the worst stall.

- The machines have 8 AMD EPYC cores. Traffic passes through tunnels that use those cores, with 80 ms between sites and vendor and an MTU of
  60,000 bytes. So 2% loss hits fewer packets than it would at 1,500 bytes.
- 340 sites have six gate machines, of which three also run all the clients, so that the other three can be cut off. Four vendor machines hold
  the witnesses, the shard and the model log. A vendor fault affects the whole machine, its witness included.
- A trial is a fault-free night, then the fault. It arrives 1 s before the night, or 0.3 s into it and then stays for a second night.
  Shard faults visit each replica. Faults of gate leaders hit the same 34 sites' current leaders. A cut takes the free gate machine with most leaders.
- Cuts and loss are nftables rules, and the cap is `tc tbf` in both directions. A preloaded library delays syncs. `strace -e inject` was rejected,
  because an attached tracer slows every system call, and patching `os.fdatasync` would miss SQLite's.
- Added time is measured from the median fault-free night of the same run. The client machines are CPU-bound and set that night's p99, so a delay
  elsewhere is partly hidden. Cuts move leaders onto those machines for good, which slows the later nights of a run.

## Runs

The figures of 0.2.0 come from the runs at `2a60b58`, and the five-replica one. Every finished run delivered everything and had no
violation. [leaderless-shard.md](leaderless-shard.md) has those of 0.1.0 and of the forwarding shard.

| Commit | Sites | Rows | Finding |
| --- | --- | --- | --- |
| `e41305e` | 340 | Two shard rows; stopped early | p99 of 4 to 10 s. Every hedge cost a token |
| `007f554` | 340 | Five vendor rows | Releases near their targets. Auditors' polls took 6 s, since a cross-check waited for the dead witness |
| `0d5d9f8` | 340 | All ten; four with five replicas | Polls 0.2 s. As in the final table, except one site that took **9.7 s** |
| `9844ef9` | 3,400 | Two; stopped before the history check | Two machines cut: maxima of **10.7**, 2.9 and **15.1 s**, the last with dozens of sites over 8 s |
| `2a60b58` | 340 | All ten, on three fleets, 162 nights | No site over 2.7 s |
| `2a60b58` | 3,400 | Two, and the drain | Two machines cut: maxima of 2.4, 3.5 and 2.7 s |

**The stalls.** The send journals of the two sites that were traced showed hedges that had lost in the preceding nights, then one delivery to the
dead replica, and the next request 9 s later. The bucket was empty, and a hedge without a token waits ten times as long, plus 4 s for a 22 kB body.
A real idle day refills the bucket through its rechecks, but a site that releases several times in a row would stall in the same way. A smaller factor
would give up the bound under overload. Idle time after a reply now earns tokens, and the stalls did not return.

**A mistake of the benchmark.** The first drain at 3,400 sites never began. It cut the shards' ports on all vendor machines, and the witnesses had the
same ports on theirs. An earlier version also timed sites that had a backlog of their own, which took as long as the drain (9.2 s with 340 sites).

## What still misses

**The vendor rows** add about one hedge delay, which is twice the usual latency at the peak and at least 0.2 s, and the two remaining replicas take the
load of three. That puts the median night at the target of 0.3 s, and the worst beyond it. Fault-free nights themselves differ by 0.3 s. Sending each
delivery twice would remove the delay, and double the shard's work every night.

**A fault-free night is slower than in 0.1.0.** These ran in turn on the same machines, once each, not alternately. CPU time is for one night.

| Commit | Nights | p50, s | p99, s | Gates, CPU s | Releasers, CPU s | Shard, CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| `2fd0444`, which is 0.1.0 | 6 | 0.69 | 0.94 | 15 | 6 | 1.1 |
| `0bde519`, with replica vouching and the Raft shard | 6 | 0.82 | 1.09 | 19 | 8 | 1.1 |
| `7cd74bc`, leaderless | 6 | 0.85 | 1.24 | 20 | 8 | 1.7 |
| `2a60b58` | 27 | 0.79 | 1.16 | 20 | 8 | 1.6 |
| The change of `beb8931` before it was rebased: votes on one connection | 10 | 0.77 | 1.10 | 20 | 7 | 1.6 |

The first guess was the leaderless shard. But the gates' CPU time had risen before it, and the night here is bound by CPU. The second guess, the
releaser's three handshakes, explains only the releasers' part. The receipt's commit, which 0.1.0 deferred until after the night, is part of the rest.

**3,400 sites** have a p99 of 1.71 s against a target of 1.5 s. A night takes 340 CPU-seconds on the 320 cores of the gate machines, which alone is
1.06 s. The vendor's 56 cores use 35 CPU-seconds, of which the shards' 17 fill their 24 cores for 0.7 s.

**34,000 scripted sites** took 9.7 to 10.8 s against a target of 6 s. The shards' 17 CPU-seconds for 3,400 real sites already make 7 s for ten times as
many on 24 cores, since each of three replicas replays every delivery. No profile was taken in that run. In a first attempt, 22 of the 40 client machines
failed on a witness's reply that was no cosignature, and the others then finished in 3 to 6 s, which says nothing about the whole fleet. Each witness had
4,250 sites and admits 4,096 active requests, so those were probably refusals for overload. The scripted sites now retry them, as gates do, and none failed.
In the untimed first round, the fourth witness sometimes answers 409 with the new size, and the benchmark prints that error and goes on.

## After routing around bad paths

Version 0.3.0 replaced the detectors by forwarding, relays and one call schedule, so the matrix ran again, with combined faults as new rows. The method differs as follows.

- The MTU is 1,500 bytes, under CUBIC. Each fleet still has 340 sites on ten machines. Cuts of gate machines visit all three that run no clients.
- A firewall that loses its state is an nftables rule that admits only connections whose SYN it has seen.
- A reboot kills the nodes behind a packet filter, destroys their sockets and runtime directories, and starts them 2 s later. Unsynced writes survive.
- The preloaded library also delays the gates' name lookups.
- Gates remember failed paths, so a row can soften the next one. A vendor cut once cost 0.1 s, directly after a row that had cut the same machine.

A cell gives the seconds added to the median fault-free night of its run, in the median night and the worst. Every value was checked, and the history checker
found no violation. The last column is the p99 added in 0.2.0 on such machines: the median of four nights, or one night (marked *) with the fault at the peak.
A fault is removed after 15 s.

| Run | Commit | Fault-free nights | Their p99, s | Their maximum, s | Elections |
| --- | --- | --- | --- | --- | --- |
| A | `2dc83a8` | 27 | 1.34 (1.23-1.64) | 1.57 (1.42-1.92) | 0 |
| B | `d923bc7` | 42 | 1.30 (1.08-1.80) | 1.51 (1.20-1.84) | 0 |
| C | `d923bc7` | 36 | 1.33 (1.19-1.79) | 1.52 (1.36-1.83) | 0 |
| D | `42c319e` | 26 | 1.60 (1.37-1.83) | 1.80 (1.56-2.44) | 0 |
| E | `dacf862` | 17 | 1.45 (1.26-1.67) | 1.59 (1.43-1.90) | 0 |

| Fault | Run | Nights | p99 | Maximum | Next night's p99 | Gate elections | Target | 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Sites cannot reach a shard machine | C | 6 | +0.32 (+0.42) | +0.41 (+0.43) | -0.05 (-0.04) | 0 | +0.3: within the noise | |
| Its link is capped at 10 Mbit/s | D | 4 | +0.37 (+0.46) | +0.39 (+0.75) | -0.12 (-0.01) | 0 | +0.5: met | +0.44 |
| Its syncs take 0.4 s | C | 6 | +0.07 (+0.25) | -0.03 (+0.12) | -0.03 (+0.51) | 0 | +0.3: met | +0.15 |
| A vendor machine is cut off | D | 4 | +0.50 (+0.69) | +0.61 (+0.81) | -0.01 (-0.01) | 0 | +0.3: **missed** | +0.41 |
| A gate machine and a shard machine are cut off | B | 3 | +1.03 (+1.20) | +0.91 (+1.22) | +0.46 | 57 | +0.75: **missed** | |
| The same | C | 3 | +0.85 (+1.09) | +0.69 (+1.21) | +0.42 | 58 | +0.75: **missed** | |
| A gate's leader hangs | C | 6 | +0.27 (+0.47) | +0.16 (+0.37) | -0.03 (+0.09) | 34 | +0.5: met | |
| Its syncs take 2 s | A | 6 | +0.32 (+0.39) | +0.20 (+0.25) | +0.01 (+0.11) | 34 | +1: met | |
| Its syncs take 8 s | A | 6 | +0.22 (+0.32) | +0.10 (+0.30) | +0.05 (+0.12) | 34 | +1: met | |
| One gate machine cannot reach the vendor | C | 6 | +0.30 (+0.53) | +0.13 (+0.44) | +0.03 (+0.03) | 0 | +1.5: met | |
| 2% of the vendor's packets are lost | B | 6 | +0.26 (+0.38) | +0.28 (+0.45) | +0.26 (+0.49) | 0 | | |
| The leader refuses its clients | B | 6 | -0.04 (+0.07) | -0.01 (+0.09) | -0.07 (+0.09) | 0 | +0.3: met | +14.5* |
| Clients cannot reach the leaders of the gate and the model log | B | 6 | +0.08 (+0.17) | +0.02 (+0.09) | +0.09 (+0.12) | 0 | Audit +0.5: **missed** | +2.5* |
| Clients miss one replica, and the vendor another | B | 6 | +0.22 (+0.32) | +0.09 (+0.17) | -0.06 (-0.02) | 0 | +1: met | +2.4* |
| A shard machine is cut off 10 s after an outage | C | 6 | +0.48 (+0.55) | +0.43 (+0.75) | +0.08 (+0.17) | 0 | +0.3: **missed** | +19.2* |
| The vendor resets its connections | B | 6 | +0.35 (+0.41) | +0.27 (+0.35) | -0.10 (-0.03) | 0 | | +0.46* |
| The same, while lookups take 5 s | B | 6 | +1.44 (+1.63) | +1.68 (+1.91) | +0.51 (+0.61) | 1 | +5: met | +16.3* |
| A firewall drops the open connections to the vendor | E | 6 | +1.06 (+1.16) | +1.10 (+1.27) | +0.72 (+0.93) | 0 | +1: within the noise | +7.3* |
| The same on every link at once | E | 6 | +1.57 (+2.18) | +2.99 (**+18.1**) | +0.23 (+0.25) | 1 | +1: **missed** | +17.0* |
| Every vendor machine reboots at the peak | D | 2 | +5.1 (+5.3) | +5.2 (+5.6) | +0.05 (+0.21) | 0 | **Missed** | +6.5* |
| The same, ending 1 s before the night | D | 2 | +2.2 (+2.3) | +2.0 (+2.1) | | 0 | **Missed** | |
| One shard machine is down, and a second reboots at the peak | D | 2 | +4.4 (+4.6) | +4.4 (+4.6) | +0.71 (+0.88) | 0 | +0.5: **missed** | +16.6* |
| The same, ending 1 s before the night | D | 2 | +1.5 (+1.7) | +1.5 (+1.6) | | 0 | +0.5: **missed** | |

`egressgate audit` takes 1.25 s. With both leaders unreachable it takes 2.2 s and is proven; in 0.2.0 it took 12 to 21 s and was incomplete. After a
reboot at the peak, the last receipt arrives 3.4 to 4.3 s after all vendor nodes listen, against a target of 1.5 s, and 2.8 to 3.4 s after with one machine down.
A backlog of seven nights at 319 sites drained in 4.0 s in run A. A slow link to the gate has no row.

**One stall remained in run E.** In one night with every link dropped at the peak, two sites took 19.7 s. Both had committed just before the drop, and their
leaders logged no error. One site did the same at `3db28eb`. Every other night of these runs delivered everything while its fault was in place.
The probable cause is fixed, but the row has not run again. A second attempt at a witness that had answered never became overdue, and counted as a
future answer, so the call sent no repeat to the witness that it still needed. It waited for TCP, whose sixth retransmission comes after about 19 s on
this path. In virtual time, a drop at a random moment stalled 54 of 500 witness calls for over 6 s before the fix, and none after it.

### What the earlier runs found

The causes come from reading the code, and from the effect of each fix.

| Commit | Finding | Cause |
| --- | --- | --- |
| `3db28eb` | With every link dropped at the peak, 35 sites waited until the fault was removed | A connection that was lost in its handshake was never replaced |
| `3db28eb` | A vendor cut added 0.9 s, under BBR | A saturated client also delayed the hedges of requests that nothing had acknowledged |
| `3db28eb` | One machine down and a second rebooted added 5.3 s | Each of a witness's catch-ups waited for the same silent server |
| `3db28eb` | The last receipt came 7.9 s after the whole vendor had restarted | Nine catch-up requests for each log, which are now batched |
| `42c319e` | Dropped connections added 3.2 s | One new connection made the other attempts wait as for a live server |
| `42c319e` | Fault-free nights stayed about 0.3 s slower after that row, which is why run D's are slow and its additions may be too low | Gates kept their relays after the direct path had healed |

### The fault-free night

Each pair ran 0.2.0 and then the new commit on the same machines. Cells give the median of six nights, with 0.2.0 first.

| Commit | p99, s | Gates, CPU s | Releasers, CPU s |
| --- | --- | --- | --- |
| `6edcc49` | 1.31, 1.44 | 21.0, 24.3 | 8.2, 11.3 |
| `6edcc49` | 1.28, 1.45 | 20.9, 23.6 | 8.2, 10.9 |
| `6edcc49` | 1.17, 1.33 | 19.5, 23.0 | 7.9, 10.7 |
| `dacf862`, on slower machines | 1.70, 1.86 | 25.8, 28.2 | 10.0, 12.3 |
| `dacf862`, on those machines | 1.58, 1.93 | 25.3, 28.4 | 9.9, 12.3 |

This night is bound by the gate machines' CPU, and it is **slower than in 0.2.0**, against a target of no slower.

### 34,008 scripted sites

`benchmarks.vendor_load night`, with the product's clients on twelve machines, against seven vendor machines 80 ms away.

| Commit | Last receipt in three rounds, s |
| --- | --- |
| `6edcc49` | 36.1, 28.2 and 17.6 |
| `dacf862` | 26.3; then 58, with one site unfinished at the timeout of 60 s; then five client machines had left, and 19,838 sites took 7.1 |

The target of 6 s is **missed**. These figures cannot be compared with the 9.8 s above, which had lenient clients and 40 times larger packets. Here a shard machine
received 650 Mbit/s through its tunnel and had under one idle core. But its replicas alone used 2.5 to 3.9 ms of CPU time for each site at `6edcc49`, which fills 8 cores for 11 to
17 s. They accepted up to 0.7 new connections and refused about one request for each site. The one client machine that we sampled was mostly idle.
With 19,838 sites, a replica used about 2 ms for each site, and accepted almost no connections. So overload still adds work here, and nobody has separated the tunnels' part in that.

## With loss detection and heartbeats

A development version between 0.3.0 and 0.4.0 ran 18 rows and the drain on Python 3.15, with one night for each arrival of a fault.
The history checker found no violation, and the stall of 19.7 s did not return. An earlier run of five rows, with two nights each, was stopped before its history check.

| Row, before the night and at its peak | Target | The earlier run | The later run |
| --- | --- | --- | --- |
| A vendor machine is cut off | +0.3 | +0.37, +0.21 | +0.35, **+0.77** |
| Forgotten connections to the vendor | +1 | +0.69, +0.59 | +0.88, +0.70 |
| Forgotten connections on every link | +1 | +0.77, **+1.10** | +0.89, **+1.42** |
| Clients miss one replica, and the vendor another | +1 | | +0.92, **+1.49** |
| One machine is down and a second reboots | +0.5 | **+0.83, +3.73** | +0.34, **+3.09** |
| The last receipt after the whole vendor listens again | 1.5 | **2.24** | **2.20** |

**A gate that is cut off from the vendor became slower,** from about +0.3 s to +0.7 and +1.2 s, and so did the fourth row. A trace on emulated hosts shows why. A lost request is
now repeated on a new direct connection before it goes to a relay, which helps the rows with forgotten connections. That costs 0.2 s, and by the code up to 0.6 s after a
slow call. The follower then connects to the witnesses and to the shard in turn, in 0.26 s each. Starting the relay beside the repeat, and opening its connection to the shard early, were not tried.

**During a reboot the gates' machines are bound by CPU.** The gates used 99 s of CPU time in the night of the whole vendor's reboot, against about 20 s in a usual one.

**34,008 scripted sites,** with such a version on Python 3.15, took 8.9, 9.2 and 8.0 s, and all finished. The shards processed 1.01 to 1.03 deliveries for each site, and nothing was refused.
A replica took 1.05 to 1.45 ms for each site, which is 4.5 to 6.2 s of its core, and the shard machine that we sampled was 1 to 3% idle at the peak. The target of 6 s is **missed**.

## With payload files

`tests/faults` repeats its outage, disk and random tests with files, and `test_stalls.py` gives one member of each group eight faults under the limit of 5 s. That found
[three](bugs/hung_server_stalls_first_chunk.md) [further](bugs/new_leader_keeps_stalled_disk.md) [stalls](bugs/stalled_copy_delays_shard.md), and the load check [a fourth](bugs/forgotten_bulk_connections_stall_files.md).
On two cores, the longest release or audit then took 3.3 s, in one run. At a load average of 48 on 32 cores the test failed, before the last fixes, so it runs apart from the others.

A merge has no promised limit. One with a faulty shard replica was delayed by up to 4.3 s, because the operator and the model log each find the fault.
With files, a test repeats a merge that exits with 75 because its only new releases wait for their files, as the manual tells an operator to. A shard's refill causes that.

## With ingest workers

0.7.0 ran all 22 rows on emulated hosts, with 20 sites, 80 ms and one turn, on a machine with a load average of about 50. Every night was delivered, and the history checker found no violation.
Fault-free nights took 0.59 s at the median and up to 1.12 s, so this run checks no target. No fault added over 1 s, except the vendor's reboot at the peak, with 3.5 s.

| All workers of one replica are | Seconds added: before the night | At its peak | In the next night |
| --- | --- | --- | --- |
| Killed | +0.20 | +0.79 | +0.03 |
| Paused | +0.66 | +0.77 | +0.67 |
| Running for a quarter of the time | -0.11 | +0.32 | +0.16 |

`emulated_hosts/load-check` runs the load check with payload files, six sites and erasures during uploads. Its power loss kills a machine's nodes, and removes their runtime directories and SQLite's write-ahead logs. Other unsynced writes survive, unlike in `tests/faults`.

| Run | Worker faults: killed, paused, slow | Power losses | Releases | Longest wait with healthy quorums, s | Violations |
| --- | --- | --- | --- | --- | --- |
| 180 s | 10, 4, 2 | 1 | Not kept | 4.1 | 23, all of one scheduled site's days of the previous quarter, for which the benchmark's budget had no spare runs |
| 180 s, with spare runs | 2, 8, 6 | 6 | 6,161 | 4.9 | 0. Only the final merge finished, at a load average of up to 190 |
| 150 s, later code | 2, 4, 1 | 1 | 5,922 | **9.7** | 14: [12 stalls](#the-stall-and-the-unfinished-merges), an injector that found no foreign disk, and a `model verify` of 5,791 releases that outlasted its 15 s |

### The stall and the unfinished merges

An independent tester (a model) traced that run. **Wrong guess: the moves and the broken paths.** They hit other gates and another shard. Ten of the stalled calls were for the same 40 keys of one site, because its burst had found no unused key.
The gate had the receipt 0.6 s after the commit, and the calls returned 7.7 to 8.6 s after that. Each reads its input, and downloads and decodes 20 files, in the process that runs three sites' clients.
Ten such calls alone take 1.6 to 4.0 CPU seconds, and 1.5 to 2.4 s at a load average of 40, also after the leader's connections are forgotten. So that process was the probable cause, at a load average of 80. The stall itself was not reproduced.

A further run of 150 s with 45 faults, at a load average of about 55, had no violation, and its longest wait with healthy quorums was 3.2 s. Two merges run at once in such a process, with a timeout of 20 s.

| Merge | Releases, half of them with a file | Seconds |
| --- | --- | --- |
| The first pair, during faults | 1,870 | 16.6 and 17.8 |
| Two later pairs, each soon after a loss of the model log | The backlog since the first | Expired |
| One after the faults | 4,151 | 12.5 |
| One on the loopback, in a cluster without load | 1,440 | 2.7 |

So merges do finish during faults, but the timeout barely covers one interval's files, and the backlog grows after the first that expires. Whether the later pairs also waited for `model recover` was not separated.
