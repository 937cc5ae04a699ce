# A lost successor log deferred its site for good

**Found by.** An independent tester (a model).

**How it showed.** A version had read generation 1. The gate then lost that log too, the shard was restored with unmerged releases of generation 0, and
`gate recover` started generation 2. Every later merge deferred the site, or exited with 75. 0.3.0 merged it.

**Cause.** [An earlier fix](k05_refilled_predecessor_unused.md) lets a predecessor's range grow, and then reads the successor's withdrawals again. Nobody had those entries any more.

**Fix.** A range stays empty while the mirror is shorter than the cursor of any later generation. A withdrawal applies only to earlier entries, so the unread
ones cannot affect a later generation. If that generation is refilled, the next merge uses the predecessor and applies the withdrawals.

**Test.** `test_predecessor_stays_unused_while_its_mirror_lacks_a_successor_that_a_version_read` in `tests/unit/aggregator/test_earlier_entries.py`.

**Cost.** As in 0.3.0, those releases of the predecessor are never merged unless the successor returns, because its lost entries may have withdrawn them.
