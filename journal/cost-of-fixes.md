# What the fixes of 0.4.0 cost a fleet's night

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

**Later fixes.** The same method gave 1.11 times the CPU time at `94c9a88`, and 1.09 at `9a44550`, whose latencies are in
[the manual](../docs/performance.md#340-sites-on-one-machine). The host was busy during the first pair of each. In the two quiet pairs at `94c9a88`, the API's p99 was
1.06 to 1.20 s against 0.93 to 1.14 s. The cost was not traced to single fixes.

**Not measured again.** Every other benchmark. Each `bug-NAME.md` has its own cost, and the
[changelog](../CHANGELOG.md#what-the-fixes-cost) lists the largest.
