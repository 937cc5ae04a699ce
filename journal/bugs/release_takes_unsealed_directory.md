# `release` took an unsealed directory for the whole day

**Found by** an independent tester (a model).

**How it showed.** A directory with a CSV file that was cut between two rows, or with a missing or stale file, used up its window. The command exited with 0.

**Cause.** Only the scheduler required a manifest.

**Fix.** `release` and its dry run refuse a directory unless its marker, or one above it, lists files. The scheduler's `completion = "success-file"` applies here too.
A marker below the directory does not count, because a sibling of its own directory may be missing. `--allow-unsealed` accepts a directory that cannot be sealed, such as one in a read-only store.
`--allow-partial` was not reused for that, since a script that always passed it would lose the checks of other producers' lists. Named files and `compute_totals`, which charges nothing, are unchanged.

**Test.** `test_unsealed_directories.py`. Tests that change a directory between releases pass `allow_unsealed`, and the others seal it.

**Cost.** A script that releases a directory must seal it or pass the option. A sealed day is hashed while it is read.
