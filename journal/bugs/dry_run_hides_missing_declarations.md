# A dry run did not show what the scheduler would hold back

**Found by** an independent tester (a model).

**How it showed.** `release --dry-run` accepted a day without `equal_rows` or `tables`, although the upgrade steps rely on it.

**Cause.** It reads like `release`, which needs neither.

**Fix.** With a `[schedule]`, a dry run of a directory calls the scheduler's two checks, and warns of each failure.

**Test.** `test_dry_run_shows_the_declarations_that_the_scheduler_requires`.

**Cost.** None.
