# Comparisons with Tessera, etcd and Flower, and interoperability

All runs below were on a 32-core AMD EPYC that other work was loading, so the systems alternate within a run and
only ratios from one run count. Syncs, TLS and signature checks were on.

## One release to a verified proof

`python -m benchmarks.single_release`, against Tessera v1.0.4 on POSIX storage, with batches of 1 and its minimum
checkpoint interval of 100 ms. Median (maximum) of 90 requests, in ms.

| Pattern | Run, load average | egressgate, witnessed proof | egressgate, delivered | Tessera, proof | Ratio of proofs |
| --- | --- | --- | --- | --- | --- |
| Consecutive requests | 1, 9 | 14.6 (35) | 23.6 (38) | 106.1 (127) | 0.14 |
| Consecutive requests | 2, 18 | 17.9 (51) | 31.5 (98) | 107.5 (184) | 0.17 |
| Consecutive requests | 3, 35 | 23.9 (44) | 37.8 (1,146) | 112.4 (131) | 0.21 |
| Idle log | 1, 9 | 19.2 (31) | 27.9 (63) | 5.2 (22) | 3.7 |
| Idle log | 2, 18 | 20.7 (38) | 29.6 (143) | 6.2 (1,723) | 3.3 |
| Idle log | 3, 35 | 26.1 (104) | 38.8 (75) | 12.7 (63) | 2.1 |

The target was half of Tessera's time. **It is met for consecutive requests and missed on an idle log.**

The wrong guess was that a 100 ms checkpoint interval costs Tessera 50 ms on average. Its source shows that the
interval is a minimum spacing: a log that has been idle for 100 ms publishes at once. A closed loop alone would
have reported only Tessera's worst case, so the benchmark has both patterns. The idle figure is one process
writing local files. Ours has two replicated commits, a witness's sync and six TLS-connected signers on its path,
and cannot reach 2.6 ms when Tessera's own write, before any checkpoint, takes 3.9 ms on the same disk.

Run 3 came after the changes to libsodium and httptools, but under twice the load, so it does not show what they
gained. libsodium alone verifies a signature in 49 to 62 us, against 104 to 107 us for OpenSSL. The cause of the
one delivery that took 1,146 ms was not examined.

## Outage after a leader fails

`python -m benchmarks.failover`, with default timing on both sides. Median (maximum) of 10 trials, in ms.

| Fault | etcd, load average | egressgate | etcd | Ratio |
| --- | --- | --- | --- | --- |
| Killed | 3.6.5, 26 | 45 (119) | 1,167 (1,782) | 0.04 |
| Killed | 3.6.5, 19 | 79 (102) | 1,238 (1,873) | 0.06 |
| Killed | 3.4.16, 24 | 93 (171) | 1,355 (1,796) | 0.07 |
| Paused | 3.6.5, 26 | 1,042 (1,064) | 1,228 (1,638) | 0.85 |
| Paused | 3.6.5, 19 | 1,053 (1,078) | 1,192 (1,767) | 0.88 |
| Paused | 3.4.16, 24 | 1,059 (1,093) | 1,349 (2,746) | 0.79 |

Both targets are met at the median and the maximum. etcd's best paused trial (936 ms) beat our best (1,036 ms).
The comparison favours etcd: its client knows which member failed and retries every 10 ms, while ours is the
ordinary client, and its time includes the witnesses. The lead after a kill comes from treating a closed
connection as a hint to start an election. A machine that loses power closes nothing, and behaves like a pause.

## What third-party code found

- transparency-dev's policy parser refuses a `witness` line with no URL, although the format makes it optional.
  Our policies list replicas as cosigners, and had no URL for them. They now carry one under `.invalid`.
- Everything else passed unchanged: x/mod and transparency-dev/merkle on proofs, torchwood's client across a full
  tile boundary, and litewitness as a required member of the quorum.
- The public consistency vectors reject every old size of 0, which is a witness's normal first request. We accept
  it only with the empty root and an empty proof, and the test states that exception.

## Both again, on the finished code

Three runs of each at each load. Each cell is the median of the runs' medians, in ms, with their range. At the lowest load the two
benchmarks ran beside each other, and nothing else did.

| Release | Load average | Witnessed proof | Delivered | Tessera | Ratio of proofs |
| --- | --- | --- | --- | --- | --- |
| Consecutive | 1 to 2 | 22 (20 to 31) | 35 (35 to 54) | 110 (108 to 114) | 0.21 (0.18 to 0.27) |
| Consecutive | 10 to 17 | 22 (18 to 34) | 35 (29 to 49) | 108 (108 to 113) | 0.20 (0.16 to 0.30) |
| Consecutive | 33 to 36 | 58 (53 to 65) | 77 (73 to 135) | 132 (128 to 135) | 0.43 (0.42 to 0.50) |
| Idle log | 1 to 2 | 24 (23 to 25) | 38 (34 to 42) | 7.6 (7.3 to 9.5) | 3.1 (2.6 to 3.1) |
| Idle log | 10 to 17 | 30 (22 to 32) | 32 (32 to 65) | 9.5 (7.0 to 12.6) | 3.1 (2.5 to 3.2) |
| Idle log | 33 to 36 | 44 (38 to 53) | 81 (79 to 117) | 29 (26 to 44) | 1.7 (0.87 to 1.8) |

| Leader | Load average | egressgate | etcd 3.6.5 | Ratio |
| --- | --- | --- | --- | --- |
| Killed | 1 to 2 | 77 (73 to 82) | 1,307 (1,263 to 1,489) | 0.06 (0.05 to 0.06) |
| Killed | 12 to 21 | 76 (76 to 78) | 1,316 (1,216 to 1,335) | 0.06 |
| Paused | 1 to 2 | 1,038 (1,035 to 1,040) | 1,185 (1,094 to 1,204) | 0.88 (0.86 to 0.95) |
| Paused | 12 to 21 | 1,046 (1,043 to 1,048) | 1,236 (1,025 to 1,310) | 0.85 (0.80 to 1.02) |

A quiet machine did not reproduce the earlier 14.6 ms for consecutive releases. Whether the code or the disk changed was not examined.

## Flower's round

Flower is what a vendor would otherwise pick. `benchmarks.flower_round` gives Flower 1.42.0 the files that `benchmarks.fleet_night`
generates from the same seed: 24 sites, 10,000 rows and a 7,680-value update. The night's default of 2,000,000 rows would be 61 GB at that width.

**Isolation.** Importing `benchmarks.flower_peer` sets `FLWR_TELEMETRY_ENABLED=0`, `FLWR_DISABLE_UPDATE_CHECK=1` and
`FLWR_DISABLE_RUNTIME_DEPENDENCY_INSTALLATION=1`, names taken from the installed source. Flower is installed in an environment of its own, and binds
to loopback in a new network namespace. A PID namespace ends its child processes.

**Configuration,** from its `--help` and source. Each choice favours Flower or is neutral:

- Start-up, node registration and `flwr run` are not timed. No model goes to the sites, and there is no evaluation round.
- The ServerApp pulls replies every 0.2 s through the public `push_messages` and `pull_messages`. Its strategies' `send_and_receive` sleeps 3 s between pulls.
- State is in memory, SuperNodes are not authenticated, and each SuperNode's local Runtime API has no TLS. All three are defaults.
- A site sums in float32 with NumPy, validates nothing, and skips the plan's filter, which matches every row. Flower's own clipping bounds a
  client's whole update, so the clipping by contract is the app's code.
- Each process that the benchmark starts has its own session, as our nodes do, because Linux divides CPU time among sessions first.
- `--task-poll-seconds 0.2` shortens SuperExec's polling interval from 1 s. It was expected to help and did not: one run took 14.8 and 12.7 s at a load
  average of 33 to 41, against 12.5 and 11.6 s at 33 to 39. The default stayed.

An idle SuperNode sleeps a fixed 3 s between polls, and each message starts a new ClientApp process; the warm executor pool does not take ClientApps.
With only 2 sites and 500 rows, a second round still took 5.2 s. The 24 process starts share 8 cores here, so **sites on their own machines would
see a shorter round** than the one below. Our gates and releasers share those cores too. Separate machines were not measured.

**The check.** Each site adds noise with a sigma of 0.001. The sum must be within 7 standard deviations of the reference in every value, and its RMS error must
match the noise of 24 sites. The RMS was 0.98 to 1.01 of that. The check rejected a sum without one contract (3.6) and a sum without noise (0).
Our nights check each site's release, and passed the history checker.

**Runs,** at commit `39ebda0`, on cores 24 to 31 of the shared machine, which other work could also use. Each pass ran OpenDP, the SuperLink, the native
sampler and the deprecated server, in that order. Cells list consecutive nights or rounds, in seconds. In one cluster, API and `serve` nights alternate.

| Pass | Load average | OpenDP | Native | `serve`, OpenDP | `serve`, native | SuperLink | Deprecated server |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 25 to 41 | 1.15, 0.90 | 0.42, 0.49 | 0.14, 0.12 | 0.18, 0.12 | 12.5, 11.6 | 1.08, 0.31, 0.28, 0.24 |
| 2 | 17 to 25 | 0.81, 0.94 | 0.41, 0.38 | 0.13, 0.12 | 0.14, 0.14 | 10.6, 10.2 | 1.02, 0.29, 0.20, 0.20 |
| 3 | 18 to 28 | 0.76, 0.81 | 0.41, 0.45 | 0.15, 0.11 | 0.13, 0.13 | 8.8, 8.3 | 1.05, 0.25, 0.26, 0.22 |

Within a pass, the SuperLink's second round took 10 to 13 times our second OpenDP night, and 18 to 27 times the native one. The gate leaders used 3.8 to 4.8 s
of CPU in a night with OpenDP, and 0.4 to 0.7 s with the native sampler. The first-night figures favour us: our releaser processes have already
generated their files, while Flower's clients read Parquet for the first time. In later ones, our releasers open new TLS connections, while the
deprecated server's clients stay connected.
