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

**Not measured again.** The fixes after `e10e560`, and every other benchmark. Each `bug-NAME.md` has its own cost, and the
[changelog](../CHANGELOG.md#what-the-fixes-cost) lists the largest.
