# What an idle site costs the vendor

**Problem.** Every minute, a gate rechecked four witnesses and its shard, and its auditor asked those, the model log and the model log's
four witnesses. Those last four serve the whole fleet, and refuse more than 500 requests a second about one log. The target was 2 cores for
34,000 idle sites, behind a proxy that closes connections after 60 s, with a hidden fork still found within 5 minutes.

## Measurements

`python -m benchmarks.idle_fleet` runs real vendor nodes, real auditors and scripted gates behind such a proxy. Cores are extrapolated from
the cost of one site. Three alternating runs of 40 s with 1,000 sites, on a quiet 32-core AMD EPYC machine:

| Design | Requests a minute for each site | Cores for 34,000 | The model log's leader at 65,536 |
| --- | --- | --- | --- |
| Before | 16.3, 16.5, 16.1 | 12.5, 12.8, 12.8 | 1.4 to 1.5 cores |
| After | 1.3, 1.7, 1.6 | 2.4, 2.7, 2.5 | 0.6 cores |

**That misses the target by a quarter.** Each change by itself, on a shared machine at a load of 10 to 30:

| Design | Sites | Requests a minute for each | Cores for 34,000 | A model log witness at 65,536 sites | The model log's leader at 65,536 |
| --- | --- | --- | --- | --- | --- |
| Both timers at 60 s | 500 | 16.5, 16.4 | 21.1, 18.3 | 1,070 requests a second | 2.5, 2.2 cores |
| Longer timers alone | 500 | 2.5, 2.6 | 5.2, 4.9 | 262 | 0.8, 0.8 |
| With relayed cosignatures too (chosen) | 1,000 | 1.6, 1.5 | 3.7, 3.4 | 2 | 0.9, 0.8 |

What remains is six new connections in 250 s. On the shared machine, a witness took 1.2 ms for a report on an open connection, and 3.1 ms
on a new one. Ending TLS at a load balancer, and a newer OpenSSL, were not measured.

A run of 4,250 sites in three client processes gave 3.7 cores in its first round. Its request rate then collapsed, and audits became incomplete,
while the vendor's CPU use fell too. A repetition showed a cause in the benchmark. A full garbage collection stopped a client process for
2.6 ms for each of its sites. The first audit became incomplete at 857 sites and a pause of 2.2 s; 1,417 would pause for longer than an auditor's timeout of 3 s.
The benchmark now freezes each site's objects, and starts a process for every 350 sites. It then needs more than four cores: on four, they were saturated, and
three runs ended with a client's timeout during the setup, two of them after 4,000 sites.

`benchmarks.vendor_load` shows no cliff at that size. On separate machines, a witness held 8,700 connections of 4,250 gates and their scripted auditors through four nights.

## Choices

**The auditor compares every 250 s,** from start to start, varied by 4% and not by half. That leaves 40 s for the age of a cosignature and for
timeouts. A random first interval spreads auditors that start together. An incomplete comparison is repeated sooner, but only twice, so that
a vendor's outage cannot multiply its load for long. The cost is that a stop or an unjustified send is also seen up to 260 s late.

**A gate waits as long as its log has been unchanged,** from a minute up to an hour. A plain hourly timer would delay the recheck that matters
most, which tells the witnesses of the night's quorum and updates one that was down. The cost is that a shard that lost all its disks may wait
an hour for its refill, and that a night starts with closed connections. The model log keeps its minute.

**The model log relays cosignatures.** Its leader collects each witness's report every 10 s, and puts the new cosignature into the head that it
serves anyway, so no message changes. A watch skips a witness whose cosignature is new and recent by the time of the site's own witnesses. A
dishonest or older model log can only withhold one, and then the watch asks directly. It also does so once after each new version.

## Not chosen

| Option | Why not |
| --- | --- |
| Close the auditor's connections after each comparison | We guessed that it would spare the server a cold wake-up. Side by side with 700 sites, it took 4.3 to 5.2 ms for each request, against 4.1 to 4.7. |
| Keep connections open with a ping | Not built. It needs four or five more wake-ups for each comparison, and one connection to the model log for every site. |
| Ask only three of four witnesses | Not built. It saves a sixth, and the fourth may hold the only proof of a fork. |
| Ask the model log's witnesses only when its head changes | Not built. A model log that hides a fork also keeps its head unchanged. |
| TLS resumption | It [saved the server nothing](transport.md). |
| A complete chain in the certificate file, or X25519 | They save 0.13 and 0.08 ms of a handshake in memory, which is under 5% of a request. |

## 4,250 sites

One run of a development version between 0.3.0 and 0.4.0 on a quiet machine, with three rounds of 20 s, had 1.49 to 1.61 requests a minute for each site, and all 4,250 verdicts were proven. It extrapolates to
3.7 to 3.9 cores for 34,000 sites, so **the target is missed** by more than the runs with 1,000 sites showed. A request took 4.3 ms, against about 3 ms there. The two commits were not
compared on one machine, so a regression is not excluded. At 65,536 sites the model log's leader would take 1.0 to 1.1 cores, and the witnesses of a single group 1.2 each.
