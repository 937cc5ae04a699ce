# Rows that followed a manual release raised no alert

**Found by.** An independent tester (a model).

**How it showed.** A release had 100 of 200 units, and `days_changed` stayed 0.

**Cause.** The scheduler compared a day that it had not sent with its first listing after the day became due.

**Fix.** It also watches released days that are not yet due. With a `[schedule]` table, `release` records its files in `manual-days.json`,
which covers the time until the next attempt. Comparing with the last listing before the release was rejected: it would alert whenever an
operator repairs a file and then releases. A release from another host leaves no record, so files that arrive before the next attempt are
still missed there.

**Test.** `test_file_that_a_manual_release_lacks_is_reported`.
Its case without a record is expected to fail.

**Cost.** One synced file after such a release; not measured.
