# A renamed update entered two versions

**Found by.** An independent tester (a model).

**How it showed.** A window was released and merged, its query renamed, and the window released again. The next merge took a second step.

**Cause.** A gate admits each window once for each name, and [a merge dropped repeats](../repeated-windows.md) only within its own ranges.

**Fix.** Algorithm 4 searches each site's log backward from its cursor, as far as the date of its oldest new update, because no window is released before its date.
It excludes an update whose definition and window an earlier version used. One that the earlier version excluded does not count.
The reason is `stale`, since released auditors reject a new one. No root covers just the searched entries, so they are not hashed; they can only exclude.

Rejected: refusing the repeat at the gate, which misses gates of 0.3.0; storing used windows in the version, which replicas and operators of 0.3.0
could not decode; and searching only after a plan change in the range, which misses a rename that an earlier version read.

**Test.** `test_renamed_update_is_used_only_if_no_version_has_used_its_window` in `tests/unit/aggregator/test_earlier_entries.py`.

**Cost.** A merge, `model verify` and `stats export` read one more night of a nightly site with a vector sum, in two more requests for each 32 sites.
A site that backfills an old window is read back to that date. Operators of 0.3.0 cannot recompute a version of algorithm 4. Time: not measured.

**Review.** An independent tester (a model) agreed that `tests/upgrade/rolling.py` cannot require the old release to recompute algorithm 4.
It had stopped running the old `model verify` on those versions; it now requires `upgrade-needed`.
