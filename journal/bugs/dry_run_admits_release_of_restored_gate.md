# A dry run said `admissible` while a restored gate waited

**Found by.** An independent tester (a model). It was a known issue.

**How it showed.** After a restore from `node backup`, `release --dry-run` called each query admissible, and `release` stayed pending.

**Cause.** Only the owner could read that the gate [waits for its recovery](restored_gate_releases_before_recovery.md).

**Fix.** The releaser reads it too, and a dry run reports each new query as refused, with that reason. The reply of `/v1/withdrawn` could not carry it, because a scheduler never retries a day that is refused there.

**Test.** `test_dry_run_admits_nothing_while_the_gate_waits_for_a_recovery` in `tests/simulation/test_restored_groups.py`, which was the expected failure.

**Cost.** One request in each dry run.
