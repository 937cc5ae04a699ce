# A successor's Sunday failed each scheduled attempt

**Found by** an independent tester (a model).

**How it showed.** A plan had a daily and a weekly query. For the Sunday of a recovery's week, each attempt of `releaser serve` logged "not fully logged", until the day expired. Other days were sent.

**Cause.** [The fix that closed this Sunday](successor_releases_weekly_rows_as_sunday.md) refused its daily queries as `weekly-window`. The ledger refused the weekly one as `closed-window`, which the gate's prediction omits, so the scheduler never skipped the day.

**Fix.** The gate predicts and reports `weekly-window` for every query of that Sunday. It admits the same releases as before.

**Test.** The case `daily-and-weekly` of `test_successor_refuses_the_sunday_of_a_predecessor_week` in `tests/unit/releaser/test_cadence_changes.py`, which failed without the fix. The tester's script passes on real processes.

**Cost.** None.
