# A file that was named through a link was not verified

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** `release LINK/day/a.csv` released a file that was truncated to 50 of its 100 units, beside an `inputs.sha256` that was relative to the link's target.
So it did inside a linked working directory, and for `latest/a.csv` beside a `SHA256SUMS` with `../day/a.csv`. 0.3.0 verifies no list.

**Cause.** For a named file, a list's prefix was resolved only from the ancestors of the named path. A prefix that led to a directory was taken for another one, even if it was the list's own.

**Fix.** As for a named directory, the ancestors of the real path and of the path under `$PWD` count too. A prefix that leads to the list's own directory is kept.

**Test.** `test_file_that_is_named_through_a_link_is_verified`.

**Cost.** More `stat` calls for a list from another directory. Not measured.
