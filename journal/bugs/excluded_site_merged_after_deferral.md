# An excluded site that was deferred entered the next merge

**Found by.** An independent tester (a model).

**How it showed.** `--exclude-site` exited with 0 while that site's shard was down, and the next merge used its releases.

**Cause.** An exclusion lists entries, and a deferred site has none in the version.

**Fix.** Such a merge exits with 75 and adds nothing. An excluded site no longer counts toward `--max-input-bytes`, so that limit never defers it.
Carrying the exclusion into the next merge was rejected: it cannot tell which entries existed at the time, and would discard later releases too.

**Test.** `test_merge_fails_while_it_cannot_read_an_excluded_site` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** A merge waits for the sites that it excludes, unless the operator omits the option.
