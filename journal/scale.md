# Ten times the sites

**Problem.** Does a night take the same time when sites, gate machines, shards and witness groups all grow tenfold? And
do four shards deliver three times what one does?

The first measurement follows. [The second](#second-measurement), after the nodes became faster, has the current figures.

**Method.** `benchmarks.fleet_hosts` at `bcf1145`, on 8-core AMD EPYC virtual machines with 32 GiB. Their traffic passes
through tunnels that use their own cores, and identical simulator batches took 595 to 896 s on them, so small
differences mean nothing. Each gate machine ran 255 replicas of different sites, and the clients of about 85 sites: 16
releaser processes, and auditors that polled each second. The round trip to the vendor was 80 ms. Nights were 15 s
apart, so connections were warm. Every value was checked against the reference. Every run delivered 100% and passed the
history checker, without proxy records. The runs on 48 machines were checked one client machine's sites at a time.

## The night

Cells give p50 / p99 / maximum in seconds. No fault-free night had an election.

| Sites | Gate machines | Vendor | Night 1 | Night 2 | Night 3 |
| --- | --- | --- | --- | --- | --- |
| 340 | 4 | 1 shard, 1 witness group, 4 machines | 2.04 / 2.68 / 2.85 | 1.04 / 1.39 / 1.51 | 0.97 / 1.17 / 1.28 |
| 3,400 | 40 | 10 shards, 10 groups, 8 machines | 2.16 / 3.14 / 3.77 | 1.16 / 1.71 / 2.54 | 1.14 / 1.65 / 2.31 |
| Ratio of p99 | | | 1.17 | 1.23 | 1.41 |

The target of 2 is met. The two rows did not alternate, and ran on different machines of one type. The gate machines are
the limit in both: those sampled were 82-99% busy in the first second, and a sampled vendor machine was 67% busy. The first
night is the first release of every process. The 10,200 replicas were ready within about 20 s. The auditors' poll p99 was
0.09-0.37 s with 340 sites and 0.33-0.49 s with 3,400.

## A gate machine lost at peak

The machine was cut off first, so that its peers got no reset, and then lost power. It ran no clients.

| Sites | Replicas lost | Leaders lost | The night before | With the loss | Poll p99 |
| --- | --- | --- | --- | --- | --- |
| 3,400 | 255, after 0.3-0.7 s | 8 | 1.14 / 1.65 / 2.31 | 1.09 / 1.59 / 2.20 | 0.49 |
| 340, clients on 3 machines | 255, after 0.3-0.4 s | 85 | 1.08 / 1.65 / 1.84 | 1.16 / 2.76 / 2.91 | 3.33 |

The first row looked too good, and only the election counter showed why: the machines had started seconds apart, which
left that one with 8 leaders instead of 85. Nothing rebalances leaders. The second row repeats the test with an even
spread, and the loss then costs 1.1 s, about one election timeout. Auditors pay more than releasers; why was not examined.

## One query per request

680 sites and 8 witness groups, 27,200 releases a night, 3 nights, and no added delay. Figures are releases a second.

| Gate machines | Auditors | 1 shard | 4 shards | Limit |
| --- | --- | --- | --- | --- |
| 12 | With 1 shard only | 822 (788-825) | 1,674 (1,621-1,765) | With 4 shards, seven gate machines were about 90% busy |
| 40 | None | 594 | 1,963 (1,771-2,044) | Each shard leader used 92-99% of a core; a gate machine was 75% idle |

With the aggregator as the limit, four shards give 3.3x (3.0-3.4), which narrowly meets the target of 3. The single
leader's machine lost 13-16% of its time to other tenants, however, and against the first row's 822 the ratio is 2.4.

## Failures and wrong guesses

- Twelve gate machines seemed ample for four shards. They were the limit, so that comparison said nothing about shards.
- The 594 is 81,600 releases over 137 s, and has no range: a night took longer than the 38 s interval, so the next one
  started late and was charged for the wait. The benchmark now refuses to start a night late.
- With one releaser process for each site, 85 processes took two minutes to generate the outcome files that 8 processes
  generate in 3 s. The cause was not found. Hence `--releaser-processes 16`, unlike the one-machine benchmark.
- The first ports started at 2000, and collided with a service of the machines.

## Second measurement

At `430999f`, on 60 machines of the same type, with these changes to the method:

- All machines started their nodes in the same second. Every gate machine then had exactly 85 leaders, and the 10,200
  replicas were ready in 8-12 s.
- Both fleets ran at once on different machines. Nights were 30 s apart, and the 340 sites started 12 s after the 3,400.
- Three of the 40 gate machines ran no clients, so that they could be lost. The other 37 ran those of about 92 sites each,
  against 85 in the small fleet, which counts against the large one.
- Every machine sampled its CPU time, and read its leader and election counts between nights.

Every value was checked and every release delivered. The history checker found no violation, without proxy records. It took the
3,400 sites one client machine at a time, and each other cluster whole.

### Nights, and a gate machine lost at peak

Cells give p50 / p99 / maximum in seconds, and the auditors' poll p99 in brackets.

| Night | 340 sites | 3,400 sites | Ratio of p99 | Machine cut off from the 3,400 |
| --- | --- | --- | --- | --- |
| 1 | 0.80 / 1.34 / 1.68 (0.29) | 0.94 / 1.78 / 2.56 (0.31) | 1.33 | |
| 2 | 0.74 / 1.35 / 1.65 (0.32) | 0.88 / 1.56 / 2.23 (0.32) | 1.15 | |
| 3 | 0.67 / 1.01 / 1.54 (0.08) | 0.79 / 1.23 / 1.79 (0.29) | 1.22 | |
| 4 | 0.66 / 0.98 / 1.21 (0.28) | 0.76 / 1.36 / 2.03 (0.30) | 1.38 | |
| 5 | 0.70 / 0.93 / 1.02 (0.29) | 0.79 / 2.42 / 2.66 (1.01) | | After 0.49 s |
| 6 | 1.13 / 1.49 / 1.49 (0.05) | 0.80 / 2.22 / 2.46 (1.01) | | After 0.34 s |
| 7 | 1.52 / 1.76 / 1.77 (0.48) | 0.84 / 2.38 / 2.63 (1.00) | | After 0.37 s |

The worst fault-free night of the 3,400 against the best of the 340 is 1.91x, still within the target. In the first second of
nights 1 to 4, the median gate machine was 76-90% busy in both fleets, and the large fleet's vendor machines 42-61%. Single gate
machines of the large fleet lost up to 45% of that second to other tenants. The 340 sites had no fault in any night. In their
nights 6 and 7, the shard leader's machine lost 30-50% of its time to other tenants, against none in night 5.

Each lost machine reported 255 replicas and 85 leaders 4 s before its night, and the survivors then counted exactly 85 elections.
There was no other election. The time of the cut is the last datagram that a neighbour received from it, of one every 10 ms. Power was
cut within the next 3 s. Each machine was restarted 10 s into its night, without its unsynced writes and runtime directories,
and its 255 replicas were ready 5-7 s later. The 85 sites are 2.5% of the fleet, so the p99 now shows the failover, which
the 8 leaders of the first measurement could not.

### One shard against four

Two clusters of 680 sites took turns on the same 40 gate machines, with their 32 witnesses on 8 more. A variant of the
`provision` step gave them different ports, and gave each shard replica a machine of its own within its cluster. The single shard shared
its three machines with the first of the four. Each gate machine ran 6 releaser processes for each cluster.

| Night | 1 shard, releases a second | 4 shards | Ratio |
| --- | --- | --- | --- |
| 1 | 1,409 | 4,739 | 3.36 |
| 2 | 1,326 | 4,540 | 3.42 |
| 3 | 1,272 | 4,585 | 3.60 |

The worst night of four shards against the best of one is 3.22x. A leader's event loop used 94-99% of a core, except on one
machine of the four, which lost 12-18% of its time to other tenants and showed 85-92%. A rate counts until the last site ends, so
the slowest shard sets it. Nothing else was near a limit with four shards: a verifier process used at most 48% of a core, the
witnesses of two inspected machines 43-62%, a leader's tunnel 22-28%, and the busiest gate machine 72% of its 8 cores.

The single shard slowed by 10% over three nights, and the cause was not examined. Its nights overlapped the other cluster's value
checks, and its third night also the reading of that cluster's final logs, so 3.60 may flatter the four.

### Failures

- Each machine first derived the start time by rounding its own clock. Some rounded to the next step, 10 s later, so that start of the
  single-query clusters was discarded before any result was read. Pass one explicit time.
- A cluster provisioned under `/dev/shm` cannot be moved: its runtime directories share that top-level directory, so they are
  written as relative paths. The nodes refused to start, and named the cause.
