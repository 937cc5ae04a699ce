# Command times, and what `--timeout` bounds

**Problem.** Only the nightly release, the merge and bundle verification had been timed, each on the reference workload.
Every command was timed as a whole process on three one-site clusters that nothing had been tuned for.

| Cluster | Plan | History |
| --- | --- | --- |
| New | 4 queries | 3 nights of 6 rows |
| Long | 27 queries, Zipf units | 1,100 nights: 29,700 releases and 157 versions |
| Wide | A vector of 65,536 values and a histogram of 3,000 bins | 30 nights: a bundle of 26 MB |

## Times after the changes

Seconds, median of 3, on a 32-core AMD EPYC at a load average of 3 to 12. An asterisk marks a single run.

| Command | New | Long | Wide |
| --- | --- | --- | --- |
| `--help` | 0.13 | 0.12 | 0.13 |
| `release` | 0.49 | 0.53 | 1.32 |
| `release`, a duplicate | 0.46 | 0.48 | 0.76 |
| `release --dry-run` | 0.44 | 0.47 | 0.69 |
| `audit`, the first\* | 0.35 | 2.21 | 0.82 |
| `audit` | 0.32 | 0.69 | 0.39 |
| `audit --json` | 0.34 | 0.90 | 0.29 |
| `audit --html` | 0.45 | 0.97 | 0.42 |
| `audit --csv` | 0.31 | 1.24 | 0.28 |
| `audit --export` | 0.32 | 0.86 | 0.47 |
| `audit show` | 0.34 | 0.79 | 0.36 |
| `budget` | 0.31 | 0.75 | 0.37 |
| `verify` | 0.21 | 0.62 | 0.28 |
| `model pull` | 0.33 | 0.63 | 0.34 |
| `model merge`\* | 0.48 | 0.45 | 0.62 |
| `model list`, `model show` | 0.34 to 0.42 | 0.37 to 0.44 | 0.33 to 0.38 |
| `model verify 1` | 0.44 | 0.38 | 0.54 |
| `stats export` | 0.38 | 0.37 | 0.74 |
| `fleet status` | 0.26 | 0.25 | 0.20 |
| `policy`, `plan`, `roster`, `gate recover` (healthy), `site doctor` | 0.19 to 0.38 | 0.20 to 0.37 | 0.25 to 0.36 |
| `cluster up`\*, new and existing | 1.6, 2.0 | 1.5, 2.2 | 1.4, 1.7 |
| `cluster status`, `cluster clock` | 0.15 to 0.18 | 0.15 to 0.20 | 0.20 to 0.21 |
| `cluster down`\* | 1.2 | 1.2 | 1.2 |
| API: `release_outcomes` | 0.045 | 0.060 | 0.77 |
| API: `open_auditor` and `run_audit` | 0.065 | 0.45 | 0.12 |
| API: `verify_file` | 0.004 | 0.30 | 0.088 |
| API: `merge_releases`, nothing new | 0.042 | 0.057 | 0.053 |
| API: `list_versions`, `Owner.get_policy` | 0.011, 0.012 | 0.019, 0.014 | 0.008, 0.011 |

A dry run over 400,000 rows with the long plan takes 0.66 s from Parquet, 0.63 s from Arrow, 1.26 s from CSV, 2.27 s from
JSON Lines, and 1.88 s from 2,000 Parquet files.

## The gaps

The comparisons in this section ran at a load average of 45 to 55.

**Start-up was nine tenths of most commands.** Medians of 7 alternating runs, against a stopped cluster:

| Change, by itself | `model list` | `policy show` | Kept |
| --- | --- | --- | --- |
| None | 0.60 | 0.49 | |
| One OpenBLAS thread | 0.59 | 0.52 | No |
| No garbage collection | 0.48 | 0.31 | For the command's imports, and at exit |
| typer 0.27.3 instead of 0.37.1, which imports pydantic to convert arguments | 0.44 | 0.35 | In the lock file; the code runs on both |
| All three | 0.31 | 0.23 | |

The wrong guess was OpenBLAS's thread pool. Raising the collector's threshold for the whole process was rejected, because the
servers start through the same entry point.

**Threads slowed small files down.** 2,000 Parquet files of 200 rows took 1.45 s on one thread, 3.1 s on two and 7.6 s on the
default eight: each file's work is Python code that contends for the GIL. The same holds for row groups, in a file of 800,000 rows:

| Row group | 99 KiB | 408 KiB | 830 KiB | 1.7 MiB | 4 MiB |
| --- | --- | --- | --- | --- | --- |
| 1 thread | 0.51 | 0.44 | 0.33 | 0.21 | 0.27 |
| 4 threads | 2.18 | 0.65 | 0.35 | 0.20 | 0.18 |

The releaser uses threads only if its row groups average 1 MiB. [small-files.md](small-files.md) covers small files.

**Noise dominated wide releases.** OpenDP's exact sampler takes 14 to 20 µs a value, and releases the GIL. 65,536 values took 0.91 to
1.28 s on one thread, 0.62 to 0.69 s on two and 0.34 to 0.37 s on four. Vectors of 4,096 values or more are now split over up to four.

**JSON output was encoded twice,** to escape non-ASCII characters. One regular expression over msgspec's output takes 0.06 to
0.08 s for 60,000 rows, instead of 0.19 to 0.36 s.

Left as it is: every audit rehashes its stored copy, so it grows with history; and a whole group that stops at once waits for
a leadership transfer that no member can accept.

## Timeouts

Commands ran with `--timeout 2` while all nodes, a gate majority, one or two witnesses, the shard or the model log were paused.

| Defect | Fix |
| --- | --- |
| In `audit`, `budget` and `model pull`, the option bounded each request, and requests to single nodes ignored it | It bounds the command. Each request gets a fifth, so that an audit with unresponsive outside services still ends with a report |
| An owner's command waited for the lock and then started its timeout again: 4.2 s | One deadline |
| `set-budget`, `approve-plan`, `review-proposal` and `site close` gave each step the whole timeout | One deadline |

An audit has no overall limit by default: a fixed one could stop a first audit of a long history every time. With every node paused,
it takes 36 s. `release` still excludes the time that it spends reading files.
