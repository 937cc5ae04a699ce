# A withdrawn week left as one day after a change of cadence

**Found by.** An independent tester (a model).

**How it showed.** The owner withdrew a Wednesday, and the week stayed unsent. After the plan became daily, the scheduler sent Sunday's directory, which held the whole week, and a merge used it. A withdrawal or erasure after that release missed it too.

**Cause.** The gate took a release's days from the present plan alone.

**Fix.** `gate/plan_history.py` derives from the logged commands which plan each day ended under, and refuses a daily release of rows that were weekly. It is a rule of admission, so stored logs replay unchanged.
Giving that Sunday a `first_window` would need a new log format, and matching only withdrawals by the week would miss those that follow the release. A Sunday is refused on any doubt, because only its directory can hold other days' rows.
Queries match by name, definition or table, since a rename or a new clip norm reads the same rows.

**Test.** `tests/unit/releaser/test_cadence_changes.py`.

**Cost.** A change to daily gives up the days that ended under the weekly plan and have no release, and [that week's Sunday](withdrawn_monday_leaves_in_daily_sunday.md). They are not charged. No format changes.
