# Making the fleet night faster

`baseline` is commit `a4d63cb2f1094668ea381d4ff23fc98941121cf9`, the first at which both benchmarks ran to the
end. On an idle 32-vCPU machine its fleet night has a p99 of 2.21 s (1.85-2.50 over three runs), and its reference site
takes 3.58 s on one core and 3.12 s on four.

## The profile

The night was CPU-bound: about 126 ms for each site, of which the gate leader took 43, the releaser 39, the two followers
24 and the auditor 8. A sampling profiler in all 1,020 replicas found one peak, OpenDP at about 40% of a leader, and
otherwise a flat spread. Everything costs two to three times what it costs in a tight loop, because 1,400 processes take
turns on 32 hardware threads and each wakes with cold caches.

## What each change gained

85 sites on 8 cores, which is the same density; the median of 5 nights on each of three machines. Each row includes the
rows above it. Runs of one commit differ by up to 30% between machines and minutes, so the last three steps are each
within the noise, and only their sum is clear.

| Change | p99, s | CPU, s | Where it shows |
| --- | --- | --- | --- |
| Baseline | 1.70, 1.31, 1.45 | 11.9, 9.2, 10.5 | |
| Ledger replay at half the cost | 1.77, 1.36, 1.27 | 12.1, 9.2, 8.6 | Nothing measurable |
| Native kernel in the releaser | 1.25, 1.07, 1.15 | 9.6, 8.1, 8.6 | Releaser -24 to -47% |
| httptools for aiohttp | 1.21, 0.84, 1.26 | 8.9, 6.4, 9.4 | Lower on two machines of three |
| libsodium for OpenSSL's Ed25519 | 1.08, 1.04, 1.14 | 8.3, 7.6, 8.4 | A verification: 72 to 44 us |
| Marker overwritten in place | 1.03, 0.94, 1.01 | 7.7, 7.3, 7.8 | Followers -8 to -19% |
| One SQLite commit for a burst | 1.02, 0.95, 0.92 | 7.7, 7.0, 7.1 | Followers -9 to -16% |
| One validation on the leader, fewer index reads | 1.03, 0.81, 1.00 | 7.7, 5.6, 7.5 | Within the noise |

Together they took the 340-site p99 from 2.36 s (2.02-2.36) to 1.32 s (1.31-1.44), in three alternating runs.

## The convoy

After that, p50 and p99 were almost equal, and the machine was partly idle. Timestamps in every leader showed why: commits
finished between 0.3 and 0.5 s, but the witnesses' replies all came between 0.59 and 0.68 s, and the shard's between 1.07
and 1.33 s. An event loop runs every ready handler before the sync that any of them waits for, so the stages ran one after
another. The server now starts at most eight handlers in an iteration.

That lowered the p50 from 1.23 s to 0.93 s. **It did not lower the p99**, which measured 1.36 s (1.23-1.50) afterwards, in
a separate run that also included the priority below, a restored read barrier and a prebuilt noise sampler. The overlapping
stages compete for the same cores. The night now uses about 28 CPU-seconds, or 0.88 s of 32 cores, and ends when the one
shard leader has worked through its 0.75 s.

## What failed

- **A higher priority for the vendor's nodes**, tried alone: 1.69 s against 1.58 s, so it was reverted. The convoy hid
  it. With overlapping stages it measured 1.11 s against 1.27 s (medians of four nights, on a loaded machine), and it is in
  again on that weak evidence.
- **Raising the gates' priority too, or their time slice:** no consistent change.
- **Serving the plan without a read barrier** saved about 1 ms for each site, and was wrong: a deposed leader's old plan made
  a newly approved query fail as bad input. The fault suite caught it.
- **Slower hedging behind a slow leader.** Past 1 s, clients poll the followers, which adds load just when there is too much.
  Backing off sooner delayed finding a paused leader's successor by up to 450 ms, so it was reverted. Long polls later
  ended that feedback at the gates ([cold-operations.md](cold-operations.md)); gates still poll a slow shard.
- **A smaller grid to speed up OpenDP:** 712 values take 12.1-13.9 ms at every sigma from 45,000 to 45,000,000,000.
- **A session for each releaser in the benchmark.** Linux shares CPU among sessions first. With one each, the baseline fell
  into the hedging feedback and took 5.8 s against 1.39 s, a ratio of 4.2 that says more about the harness than the product.
  The releasers share a session again; only the auditors have their own.

## Not built: noise drawn in advance

Noise does not depend on the data, so a leader could draw the night's noise at noon. By the profile that would remove about
a fifth of the night's CPU. But a memory image taken at any time of the day would then undo that night's noise, where today
it must be taken during the 15 ms of the draw. A native sampler would save as much, and would replace the one component that
a security team already knows. Neither is worth a fifth. Wide plans changed that balance:
[noise-in-advance.md](noise-in-advance.md), [native-sampler.md](native-sampler.md).

## One query for each request

Here nothing is amortised. A release costs about 42 ms of CPU under this load (gate leader 17, followers 11, witnesses 5,
auditor 4, shard 2.5, releaser 2), and the shard leader alone needs 1.7 ms, which caps one shard near 590 a second. Committing
the checkpoint and the receipt together would remove one commit of three, but would let the mirror run ahead of the gate's
stored checkpoint. It was not built; "Fewer wake-ups" below has what was.

## One release on an idle cluster

Timestamps in the leader show no single stall. In a median of 100 releases, from the client's start: the request arrives at
1.1 ms, is proposed at 3.0, committed at 6.0, cosigned by the replicas at 7.7 and by the witnesses at 12.1, stored at 14.8,
and has its receipt at 20.9 and stored at 23.7. Each step wakes idle processes and most wait for a sync. An idle Tessera log
has one process and no quorum, and takes 7.6 ms.

## Fewer wake-ups

At `55ce2fc` a follower spent 7 ms on a night that takes about 1.5 ms in a loop. Every message wakes a process whose caches
are cold, so the aim became fewer messages on the critical path.

| Change | Removes from a request |
| --- | --- |
| The reply does not wait for the receipt's commit, which shares the next record's | One commit of three |
| Only the follower that formed the last quorum is asked to cosign | One call of two |
| Only the three witnesses of the last quorum are asked | One request of four |
| Index rows are written with the database's commit | Four SQLite statements on each replica |

They were timed together, in three alternating runs of five nights at 340 sites. The followers' CPU time fell from 4.6 to 3.4 s,
the leaders' from 13.0 to 11.7 s and the witnesses' from 1.5 to 1.2 s. **The p99 moved only from 1.25 to 1.21 s**, because the
shard's queue still ended the night. [vendor-throughput.md](vendor-throughput.md) removed that limit, and
[cold-operations.md](cold-operations.md) and [releaser-kernel.md](releaser-kernel.md) cut the rest.

In a night, some of this work is deferred, not saved: the last receipt's commit and the fourth witness follow 2 s later. With
consecutive requests it is saved.

**At most one receipt is uncommitted.** The first version kept a list. But the shard's head repeats only its newest receipt, so a
crash could have lost an older one and moved a release's `delivered_at`. A delivery now waits for the previous receipt's commit.

**Not built: deferring the checkpoint's commit too.** It would leave one commit on the path. But data would then leave under a
checkpoint that no replica had stored, and a gate that lost its quorum at that moment could not show its owner what had left.

**A bug that the simulator caught.** The shard uses the gate's table class. Buffering inside that class lost the shard's rows at a
restart, in 24 seeds of 400. Buffering is now a separate method. The change also showed that
`test_long_outage_causes_few_requests` had passed by its seed: four of five others exceeded its limit. The backoff now reaches its
maximum after 60 failures, and six seeds give 544 to 561 requests against the limit of 600.

### Where the time is now

CPU time between timestamps in each process, as the median of 340 requests on a loaded machine, in ms:

| Gate leader | | Releaser | |
| --- | --- | --- | --- |
| TLS handshake | 3.7 | Listing the files | 0.7 |
| Plan, with its read barrier | 0.5 | TLS handshake and plan | 4.6 |
| Reading and admitting the request | 1.8 | Reading and clipping | 7.0 |
| Noise, and building the leaves | 17.8 | The request | 1.2 |
| Two commits | 4.6 | Verifying proofs and signatures | 2.4 |
| Follower's and witnesses' cosignatures | 3.7 | | |
| Delivery and reply | 2.8 | | |

### What failed

- **Removing repeated calls.** A single release made 4,300 Python calls in the leader, among them 29 signature checks of which 20
  hit a cache. Memoising those, hashing keys in C and reading the clock less often gained 1% of the leader, with both versions
  running at once. A repeated call is warm, and so nearly free; the first one costs. The memo and the clock test were dropped.
- **One session for all gates**, so that Linux would schedule them as one group. Leaders then waited for over a second, and four
  nights of six had 32 to 87 elections and a p99 of 2.3 to 3.1 s. The checker passed. A machine that oversubscribes its cores
  this far needs a scheduling group for each node, which the launcher and systemd both give.
- **Spreading the releasers over the cores before the start.** On a loaded machine, 4 to 8 cores idled while 200 threads were
  runnable. On a quiet one, the p99 was 0.88-0.98 s with and without it, and 0.82-1.05 s with a session for each releaser. The
  benchmark is unchanged.

### A sampler of our own: built, and rejected

OpenDP calls OpenSSL, and through it `getpid`, for every few random bytes, and reduces fractions as it goes.
`benchmarks/alternatives/python_sampler.py` at `2fd0444` is the same exact algorithm in 45 lines of Python. It draws a night's 712 values in
2.3 ms against OpenDP's 7.5-8.6, which would remove about a sixth of the night's CPU time. It was not timed in a fleet. It would
lower the roofline by a larger share than the night, so the target would still be missed. It holds the GIL, so wide vectors would
gain nothing over OpenDP on eight threads. And the privacy guarantee would rest on a sampler that nobody outside has reviewed.

### The result, and two kinds of night

With the work on the shard, the transport and the releaser, three runs alternating with `baseline` gave a p99 of 0.92 s (0.91-1.04)
against 2.31 s (2.00-2.54). Alternating with `55ce2fc`, single-query requests went from 470 a second (390-500) to 930 (860-1,050).

Nights on one cluster fall into two groups. In one, the p50 is near 0.5 s and the p99 near 0.72 s. In the other they are near 0.8 and
0.9 s, few sites finish before 0.6 s, and the shard and witnesses use a quarter less CPU, as they do with larger batches.

## Why there are two kinds

`perf record -a` over whole nights of 0.1.0, as busy cores by role in each 0.1 s. Both nights used 21 to 22 CPU-seconds.

| From, s | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 | 0.7 | 0.8 | 0.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 0.74 s: busy cores | 31 | 30 | 30 | 30 | 29 | 26 | 7 | | |
| Sites done by the end | 15 | 41 | 86 | 145 | 220 | 299 | 340 | | |
| p99 0.94 s: busy cores | 31 | 28 | 28 | 26 | 27 | 22 | 10 | 10 | 4 |
| Sites done by the end | 12 | 20 | 20 | 31 | 37 | 80 | 190 | 288 | 340 |

**The shard's serial time is either hidden or added.** A shard replica is one event loop that spends about 1 ms on each site, so 0.3 s
or more on the night. In a fast night, sites reach it steadily and that time overlaps the gates' work. In a slow one they bunch up
and reach it together at 0.6 s. It then lets through about 100 in each 0.1 s, while two thirds of the cores idle.

What starts the bunching is only partly known. In the slow night above, the leaders ran while the followers and witnesses were nearly idle
from 0.2 to 0.4 s, which looks like delayed commits. Nine nights of 0.1.0 with timestamps and disk samples, on another host, were all of the fast
kind. With the leaderless shard, the timestamps put the difference at the shard itself: in a slow night a quarter of the sites were
witnessed by 0.39 s and delivered by 0.71 s, against 0.34 and 0.51 s in a fast one. The median and the p99 of every step before the
witnesses were at most 0.01 s later in the slow night.

- **The disk was a wrong guess** for the current version. At most 3 threads of 150 sampled replicas were waiting for it at any time, and ext4's
  single worker for new extents used a tenth of a core. Log files filled with zeros in advance halved that worker's time, and moved the p99
  from 1.00 s (0.94-1.06) to 0.97 s (0.91-1.01) over seven nights each: nothing.
- **The largest sites do not make a night slow.** In a fast night the largest ends last, at 0.76 to 0.83 s. In a slow one it ends with the rest.
- **Removing the slow kind would now gain about 0.05 s.** The night's 76 ms for each site fill 0.81 s of all cores, so its p99 ranged only
  from 0.88 to 0.93 s. 0.7 s needs about 60 ms.

## Relayed votes

Under load, the three TLS handshakes of [vouching](replica-vouching.md) cost a site's night 13 ms of CPU, a sixth of it. In commit
`beb8931`, one replica instead collected every member's signature of the releaser's nonce and the roster chain, and relayed them on one
connection. Anything less than all signatures fell back to asking each member. 340 sites on 32 cores, five nights each, in turn:

| Votes | p99, s | CPU for each site, ms | Of which the followers; the releaser |
| --- | --- | --- | --- |
| Asked directly | 1.07 (0.99-1.10) | 91 | 16.7; 25.1 |
| Relayed | 0.93 (0.88-0.93) | 76 | 9.8; 19.3 |

**Rejected, because it leaked.** Signatures prove that some roster agrees, not that the current one does. On a local cluster, all three
replicas were replaced between two runs of the releaser, and `replica-serials.json` was not copied to it. A server at the first address, with
the old certificate and the three old signing keys, then received the un-noised totals while two current replicas were up. With two of the
keys it received none. Asking directly needs a majority of the addresses, so it refuses both.

The wrong guess was that this case could be listed as a limit: it is an ordinary replacement of a gate's machines. No check on one
connection can close it, because the releaser learns of a replacement only from another member.
The 76 ms in the previous section were measured with relayed votes.

## After the correctness fixes

Vouching, the receipt's commit before the reply, a fourth witness and three shard replicas that each verify took a site from 63 ms to
about 90. [Relayed votes](#relayed-votes) won back 14, and were then removed; this section's figures include them.
By `perf`, the rest is OpenDP 13 (2 of them in `getpid`), the interpreter 20
across all roles, and the kernel 12. By `cProfile`, the largest Python items are the 40 inclusion proofs, built and verified, at under a
tenth of the leader's and a sixth of the releaser's profiled time, most of it the profiler's own. Nothing there reaches 10% of the night.

**`releaser serve` prepares one second ahead.** Its votes were 30 minutes old at the send time, and a narrow plan's noise was drawn after
it. One announcement at 1 s before renews the votes, finds the leader and starts the draw. That took the p99 from 0.88 s (0.87-0.98) to
0.60 s (0.59-0.67), and the CPU after the send time from 69 to 37 ms, in three nights each. The noise is in memory for 1 s, not from noon,
and the announcement's time depends on no row. Now 99% of the sites have committed by 0.14 s. They are witnessed by 0.42 s and delivered by
0.58 s: the witnesses' and the shard's event loops set the time, not the cores.

**The `release` command compiled itself on every run** wherever Python writes no bytecode, because an editable install has none. `make
install` now compiles it. CPU time of the whole command on a small file, as the minimum and the median of 13 alternating runs on a busy machine:

| Variant, each by itself | CPU, ms | Kept |
| --- | --- | --- |
| As it is | 237, 377 | |
| Without bytecode | 348, 510 | Bytecode |
| Without `node/imports.py`: the collector runs during imports and at exit | 288, 552 | `imports.py` |
| Without the NumPy import block: OpenBLAS starts and spins a thread for each of 32 cores | 1,736, 2,031 | The block |
| No collection from the first line; `os._exit` at the end; without pyarrow's object stores | 256, 372; 286, 391; 275, 370 | No: within the noise |
| Python that loads only `ssl` and the Parquet decoder, and exits at once | 76, 103 | |

The command's night is all start-up, so these ratios carry over to it. Neither import trick affects the other two forms.

**`node/thread_pool.py` stays,** against `run_in_executor`, switched between nights on one cluster. With the API it ties: 0.93 s (0.88-0.93)
against 0.91 s (0.88-1.24), and 76 against 79 ms. A shard's CPU time for a delivery tied too, on a busy machine. Under `releaser serve` it gives
0.60 s (0.59-0.67) against 0.75 s (0.69-0.78), and 37 against 43 ms.

## Why the one-machine night is left near 1 s

A site's night has 3 commits, 17 syncs (6 in sequence), 10 signatures and 34 verifications, and the promises need nearly all of them. Rough
prototypes against `2b78131` were timed with 85 sites on 8 busy cores, three runs each, where a site cost about 120 ms of CPU. None went through the
simulator. Together they did not justify the target of 0.7 s, which was withdrawn: on one machine the night mostly measures cold code in 1,400 processes.

| Prototype | CPU saved for a site | Outcome |
| --- | --- | --- |
| Opening connections beforehand | 18.0 ms | It only moves the work. `releaser serve` does it |
| Drawing noise in advance | 15.2 ms | It only moves the work, beside the read. Built |
| The native sampler | 14.9 ms | An option. Batching cannot help OpenDP, at 14 µs for each value |
| Python 3.14 with a newer OpenSSL | 10 to 12% | The container image has the newest Python |
| Deflating the delivery, from 22 to 8.8 kB | -0.9 ms | Built, because it saves a round trip on a real network |
| Two commits, or one | 3.1 ms, or 6.3 ms | Rejected: each weakens a promise |
| Signed vouchers over UDP | 8.4 ms | Rejected: it needs an unauthenticated listener |
| The command as a client of a daemon | 510 of its 720 ms | Not built: a new local interface, for half a second |
| Syncing on the event loop; one range proof | 1.6 ms; 0.6 ms | Too small |
| mypyc on 104 modules | 4 to 6% slower | Rejected |
| No garbage collection; no hedges; a cosignature inside the append reply | Nothing | Rejected |

## What the call schedule and the announcement cost

On separate machines, the fault-free night's p99 rose from 1.31 s at `2b78131` to 1.44 s, and its gates, releasers and auditors used a quarter
more CPU. A tracing profiler with thread CPU clocks ran in every process of both builds. The figures below are its times for one site's night,
less its own cost for each call, so they are estimates. There was no single cause.

| Growth | ms for a site |
| --- | --- |
| `run_call`: its tasks, waits and ranking of candidates, in the releaser and the leader | 6 |
| The stall timer's samples, each of which ran the whole schedule, on a saturated machine only | 2 to 3 |
| Reading `TCP_INFO`, for which uvloop builds a socket object each time | 2 to 4 |
| Deflating the delivery | 1 |
| Racing a host's only address | 1 |
| Admitting the announced queries one by one | 0.5 |

The first guess was the reader's prefetching and listing. They start no thread for a small local file, and add under 1 ms. Forwarding and
the server's queue add under 0.5 ms each.

| Change, each by itself | Saves, ms | Evidence |
| --- | --- | --- |
| One address is connected without a race | About 0.7 | Two tasks and a timer fewer for each of three connections |
| A request's queries are admitted in one pass, unless one is refused | About 0.6 | 2 passes instead of 80 |
| A peer link's last check is the baseline of its next | About 0.5 | 15 reads of `TCP_INFO` in a gate instead of 24 |
| A reply's inclusion proofs share their upper hashes | About 0.2 | At 200 leaves; the shared part grows with the log |

Three builds then ran at once on the same four cores of a busy machine, with 14 sites each and a common start time. These are the medians of
nine nights, in two runs. The last row also has the cheaper stall samples and ranking of `f7aa1a5`.

| Build | CPU for a site, ms | Leader | Releaser |
| --- | --- | --- | --- |
| `2b78131` | 86.6, 100.3 | 33.8, 37.1 | 23.1, 26.4 |
| `2dc83a8` | 101.7, 111.8 | 39.5, 43.3 | 29.4, 31.5 |
| `1c5b735` | 95.9, 109.7 | 38.4, 41.7 | 27.1, 30.9 |

**A site's night still costs about 9 ms, or a tenth, more than at `2b78131`.** Builds that share cores also share their queues, so this run
cannot compare their p99. Without a common start time it cannot compare CPU either: a build that had the cores to itself looked 5% cheaper.

Three variants ran side by side for 21 nights, and their totals were within 1 ms of each other, so none was kept: no announcement; reading
without waiting for the announcement's reply; and deflate level 1 with unbuffered Parquet reads. The second also tied in one site's latency.

## Winning back the regression

The builds of this section are development versions between 0.3.0 and 0.4.0. Two of their changes are not in 0.4.0: OpenDP 0.17, and the shared request for the plan.

At full size, 0.3.0 first had a p99 of 1.03 s against 0.97 s through the API, 0.77 against 0.58 under `releaser serve`, and 1.37 against 1.14 with
faults. Consecutive runs of one build differed by 25% on the shared machine, so the builds below ran at once on four cores, with 42 to 44 sites in all
and a common start time. Copies of one build then differ by up to 2 ms for a site. Smaller gains are estimates from a tracing profiler.

| Change, each by itself | Saves for a site | Evidence |
| --- | --- | --- |
| A day's bit set is tested once, not for each query, in the reports after a night | About 1 ms under `serve` | The releaser, side by side |
| The plan and the announcement share one request | 1 to 2 ms | Side by side |
| No `sock_connect`, in which uvloop resolves a numeric address on a thread | 3 ms in the first night | Profile |
| A saturated caller pauses between its stall samples | About 0.6 ms, and the wake-ups | 5 resumptions of a waiting releaser instead of 11 |
| A call runs its schedule only after a failure or a delay | About 1 ms | Profile |
| Early heartbeats do not run the schedule either | Up to 1 ms under `serve` | Side by side, within the noise |
| OpenDP 0.17 | 1.8 ms | 712 values, both versions at once on one core: 14.0-15.5 ms against 15.9-17.4 |
| A saturated client asks the followers after 0.4 s, not 1.2 s | 0.14 s of the p99 with faults | Lower in each of six nights, and then equal to 0.2.0's |

The last delay arose because the client and the followers each waited for the saturation to end, one after the other.

### Copies of a slow release

A release that waited 0.2 s for the vendor was sent to both followers, forwarded, and answered three times.

| Option | Outcome |
| --- | --- |
| The follower holds a copy for 0.4 s if the leader has the original, and only probes | Removed. If the path failed after the leader's acknowledgement, the release took 0.57 s longer, against a target of 0.3 s |
| The leader sends heartbeats on a timer | Not built. Each wakes two processes, and a leader without a quorum would go on sending them |
| **The leader sends a heartbeat at a commit** | Kept. It is awake then, and the commit proves its quorum. A copy follows only if one step takes over 0.3 s |

### What remains

**The night is still slower than 0.2.0's.** Side by side, a site's CPU time was 130.0 ms against 115.9 at first, and is now 110.2 against 105.1. That includes
the cheaper shard. At full size, before the change to early heartbeats, the medians of three alternating runs were 1.01 s against 0.95 through the API,
0.71 against 0.68 under `serve`, 1.23 against 1.20 in the first night, and 1.32 against 1.27 with faults. By the profile, the rest is new work
of about 1 ms each: deflate, the noise reservation, the call schedule, heartbeats and the peer links' checks.

| Prototype | Saves for a site | Why it is not used |
| --- | --- | --- |
| The native sampler as the default | 13.6 ms, so 8% less than 0.2.0 | It has had no outside audit ([native-sampler.md](native-sampler.md)) |
| No root certificate in the handshakes | 2.8 ms | It needs a pointer into a private structure of Python |
| No heartbeats, no link checks and no read barrier for the plan, together | 3 ms | Each handles a fault |
| No request for the plan at all, as a bound for returning it with the vouchers | Within the noise | The profile had predicted 5 ms |
| In the releaser, no garbage collection, Arrow's system allocator and larger chunks, together | Within the noise | |
| One small Parquet file is read like a run of small files | Under 0.7 ms | Within the noise |

`perf` gave these times for a site's night through the API, in ms, with both builds running at once on a busy machine. The new one precedes OpenDP 0.17
and the deferred schedule.

| Where | 0.2.0 | The new build |
| --- | --- | --- |
| The leader's interpreter | 16.1 | 19.9 |
| The leader's other threads, which mostly draw noise | 18.6 | 19.5 |
| zlib in the leader | Under 0.2 | 1.1 |
| The followers' interpreters | 9.3 | 9.5 |
| The releaser's interpreter, without the reader | 6.9 | 9.4 |
| libcrypto in the releaser and the gate, mostly for three handshakes | 14.9 | 14.6 |
| All processes | 133.7 | 141.2 |

### The full fleet

Cells are the median p99 in seconds over three alternating runs, with 0.2.0 second.

| Build | API | First night | `releaser serve` | With faults |
| --- | --- | --- | --- | --- |
| Before the change to early heartbeats | 1.01, 0.95 | 1.23, 1.20 | 0.71, 0.68 | 1.32, 1.27 |
| A later one | 1.07, 1.07 | 1.21, 1.28 | 0.68, 0.80 | 1.32, 1.32 |

The second row flatters the new code: two runs of 0.2.0 waited 24 and 42 s for the host's CPUs, and the others under 8 s. Under `releaser serve`, leaders still
took 7.0 s of CPU time against 5.9, and releasers 2.7 against 1.7. So the night is between a tie and 6% slower.
