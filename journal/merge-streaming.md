# A merge whose memory does not grow with its payloads

## Problem

The merge held every payload, and several copies of the largest definition's. With 60 sites of 100,000 values it peaked at 959 MiB, and
beyond 2 GiB of input it deferred whole sites. Stored versions must still recompute bit for bit, and their sums run in slot order, while
shards answer in any order. Whether an update is absurd depends on a median over all sites, and a site's root is known only after its last leaf.

## Options

| Option | Result |
| --- | --- |
| Add each site to running sums as it arrives | Not built. A sum cannot be undone exactly after a failed root, a withdrawal or an exclusion |
| Read the shards twice | Not built. It costs twice the floor before any arithmetic, and a shard that fails in the second pass changes the first one's medians |
| **Hash each page once, and spool its payloads** | Chosen. 103 MiB and 3.7 s for those 60 sites, against 8.3 s (one run, on a busy machine) |

Memory keeps a 40-byte row for each release. Only the rows of sites whose roots matched enter a table, so a failed site's spooled bytes are
never read. The arithmetic reads chunks in slot order and carries each sum across them. Site sums go back to the spool, and the
coordinate-wise median reads them in blocks of columns, so algorithm 1 streams too.

On 250 random fleets, with both algorithms, every exclusion reason, two generations, shuffled arrival and chunks from one row up, the old and
the new code gave identical version payloads, statistics, ratios' totals and shares.

## What each change gained

These ran on a shared machine.

| Change | Gain |
| --- | --- |
| The spool, and one request to a witness for 32 sites, together | A dry run of 340 sites: 2.48 s (2.39-2.59) to 1.80 s (1.68-2.29), three alternating runs |
| Chunks of 512 KiB, not 2 MiB | 3.8 and 4.2 s to 3.6 and 2.7 s at 60 wide sites, where half of the time was the kernel's |
| Four reader processes at 1,700 sites | 15.9 s of CPU in 4.5 s |
| Usage records outside the cycle collector | Decoding a version of 34,000 sites: 0.96 s to 0.33 s |
| Returning no result from the event loop's task | Three readers at 340 sites: 2.5-2.9 s to 1.2-1.5 s, four runs each |
| Then six readers at 340 sites, not one process | A dry run: 1.22-1.62 s to 1.09-1.20 s, four alternating runs. Two readers gain nothing |
| `OPENBLAS_NUM_THREADS=1` in a reader | Its imports: 2.6 s of CPU to 0.34 s, on 32 cores |
| The registry's signatures in four threads | 34,000 sites: 9.0 and 5.4 s to 4.5 and 3.5 s. Eight threads are slower. The 57 s merge below preceded this |

A witness now says which of 32 logs it holds beyond the mirror, and proves only those. That trusts it no more than before, because it could
always answer with an old checkpoint. A witness of 0.1.0 answers 404, and is asked about each site.

## Wrong guesses

- Processes seemed not to help at 340 sites: four took 2.7 and 3.0 s against 2.2 and 2.3 s in one. The cause was elsewhere. When
  `asyncio.run` of Python 3.11 restores the SIGINT handler, it formats its task's result, here NumPy tables of just under the 1,000 rows from
  which NumPy abbreviates. The clue was that two and eight processes were faster than three.
- The 60 MiB record looked like the first bound, but 34,000 sites fill 19 MiB. The model log's leader was: it decoded a version three times on
  its event loop, which adds up to about 4 s against an election timeout of 1 s. It now decodes once, in a thread. Synthetic versions of 34,000
  sites with a 31 MiB model, and of 65,536 sites, were then committed and witnessed in 8 and 7 s.
- Delivering 9.5 million releases to eight local shards was expected to take a minute. It took 423 s on 12 cores.

## 34,000 sites with default settings

The merge took 57 s against a default timeout of 60 s. A timeout that scales with the sites would still fail for wide updates, so by default
only each request has one, as in an audit. The model log kept its leader throughout.

An exclusion takes 23 to 38 bytes, so a week of stale updates overflows the record. Ranges of exclusions would need a new format, which a
replica of 0.1.0 rejects. Instead the merge defers the sites with the most exclusions and computes again. A dry run that excluded 7,000 of the
34,000 sites kept 1,610,560 exclusions and deferred 312 sites, in 63 s and 2.2 GiB; the second pass took 7 s. A synthetic version of 46 MiB
with 1.7 million exclusions was witnessed in 9 s.

## A withdrawal that two replies missed

The merge took the second-longest log among the witnesses that replied, so that one witness alone defers nothing. With two of four down, a
withdrawal's quorum can be those two and one that replies, and the merge then used withdrawn releases from a mirror that was behind. Of exactly
two replies it now takes the longer. A witness cannot forge that, because a replica majority signs the checkpoint.

## What remains

At 340 sites the merge is at about 3 times the floor. In one process under a profiler, 2.7 s divided into 0.9 s to hash and decode entries,
0.5 s for roster chains and checkpoints, 0.3 s for the tables, 0.2 s for the arithmetic and 0.1 s for the registry; the rest is transfer and
start-up. With readers, 0.3 to 0.5 s is their imports, and 0.3 s the main process's serial work.

A model log follower still validates a version on its event loop, which includes building the usage tree: nearly 1 s at 34,000 sites.

## Resources and limits in detail

A merge, a dry run, `model verify` and `stats export` read each leaf once, and defer no site for its size. They download no payload file that is withdrawn, stale or of an excluded site. No release counts until its
site's leaves have hashed to the witnessed root, and the result does not depend on the order in which shards answer.

| Resource | Need |
| --- | --- |
| Memory | 40 bytes for each release, a few times over; about seven times the model, or 1 GiB for 16,777,216 values with Adam; three 4 MiB pages for each shard |
| `TMPDIR` | The merged payloads, in files without a name, from 32 MiB or 250 sites. Use a disk, not tmpfs. If it is full, the exit code is 2 |
| Cores | From 250 sites (400 on two cores), one reader process for each 50 sites, up to 8 or the number of cores. Each 512 KiB of a week's payloads counts as a site. As many threads share an update of more than 65,536 values |
| Time | A shard has 20 s to answer, and 60 s for each page, and a version's transfer 60 s for each chunk; the whole has no limit. `--timeout` sets one, of which a page gets half, and an answer at most a third |
| Disk at each replica of the model log and of its mirror | For each version, 8 bytes a value; 16 with momentum, and 24 with Adam |
| The version's usage records | At most 60 MiB: about 600 bytes for each site, and 23 to 38 for each excluded release |

A week of 340 sites with a million int8 values a night took 24 s and 390 MiB, on five busy cores that also ran the shard
(`python -m benchmarks.weekly_merge --rank 8`).

`--max-input-bytes N` limits the entries and payloads that one version uses; by default there is no limit. Sites are taken by slot, and excluded ones do not count. One that
does not fit is deferred whole and listed under `deferred_sites`, so merge again under another label. If every site is deferred, the exit code
is 2 and the label stays unused. Each part is a full step and counts toward `max_staleness`. So sites whose updates the next merge would find stale
are taken first, and if they do not all fit, the exit code is 2 too.

If a million or more exclusions would overflow the usage records, the sites with the most are deferred in the same way, and those of
`--exclude-site` last; repeat that option for a deferred site. If they are still too large, the exit code is 2.

## An independent test of merge algorithm 6 and the weight types

An independent tester (a model) ran these on local clusters of real processes.

### What held

- A NumPy merge, written from `docs/merge-algorithm.md`, agreed within a relative error of 5e-16 on 16 fleets: 1 to 70 uneven sites, one to three nights, a weekly query,
  each encoding, 65,536 to 261,124 values, and up to 4,096 tensors. It needs the limit on exponents, which `docs/protocol.md` has.
- Huge, constant and random payloads, and another site's whole digest, gave the results of that reference or of algorithm 5.
- A killed or paused shard replica, damaged chunks and missing copies changed no bit. A withdrawal or an erasure in mid-merge excluded or deferred its site.
- The float64 weights and the optimizer's state survived a backup, a restore and a refill of the model log.

### What failed

| Failure | Change |
| --- | --- |
| A change of `clip_norm` kept only the rounded weights: 1.004487 became 1.0078125 | A new definition that is published with exactly the rounded weights of another takes its float64 ones. An existing definition's are still replaced |
| After SIGTERM or SIGKILL, the reader processes finished their pass. They printed tracebacks then, and on Ctrl-C | A reader has its own process group, and ends when its output pipe closes |
| `gather_results` cancelled a slow call twice, which interrupted its cleanup | Only its `finally` block cancels |
| A pinned merge did not name the site of an unreadable file | It does |

### What remains

One site of five that claimed a count of 8e9 reversed the step, and one that claimed -8e9 made it zero, without an exclusion or a warning.
Both are within the documented radius, and follow from the estimator of algorithm 5. Excluding a count far below -6τ, which no honest site releases, would remove the second, under a new algorithm number.
