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

The tables of `docs/performance.md` come from the runs at `2a60b58`, and the five-replica one. Every finished run delivered everything and had no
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
