# A day is a manifest

**Problem.** About a dozen open bugs had one cause: the releaser inferred which files belong to a day, and whether they were whole. The manual's own
`release outcomes/ --window DAY` released every day as one. Each earlier fix had added a guess, such as whether a checksum list describes an exporter's inputs,
and the next round found a day that the guess got wrong.

**Decision.** The producer records each file's size and SHA-256 in the marker. One check (`sources/manifests.py`) compares a directory's files with its marker
and with any other producer's list. `sources/scopes.py` finds those directories, so a day, its partitions, its files and links to them get the same check.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| The marker's format | Version 1 with new fields. A releaser of 0.4.0 verifies the digests too | A new version, which would stop a releaser whose agent upgrades first |
| A file that a manifest lacks | Left out with a warning. `outcomes seal` records what it excluded, so those raise none | Silence hides late rows. A warning for each excluded file would alert every night |
| A file that a bare or foreign list lacks | Refused | Leaving it out: such a list can be stale, and a release cannot be repeated |
| An empty marker beside `_committed_N` or `_metadata` | Held back | Taking the list as completion: it describes one write, and another may follow |
| Sealing again | Accepts changes with a warning, but refuses a missing file | A `--force` option, which every pipeline that retries would always pass |
| Another day's directory | Refused, unless every argument names it, which gives a warning | Refusing that too was built first. It broke 17 scripts that follow the manual, and any export that is named for the day of its run |
| A date in a partition | A day, unless it is inside the window's directory or a manifest | A list of keys such as `dt`, which misses `event_date` |
| Named objects | Their directory is listed, at one request for each 1,000 keys | Probing fixed names, which cannot find `_committed_N` |

**Removed.** The guesses about converted files, lists of inputs and the shell's working directory; the unit counts and run labels that decided whether copies hold a day back,
with their second reading of the files; the name pattern for Hive's original files; the directory lock that excluded agents of 0.3.0; and the writing of a padded
marker for 0.2.0. No stored state was removed.
