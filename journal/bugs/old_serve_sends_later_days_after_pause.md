# `releaser serve` of 0.3.0 sends its later days' old totals after a pause

**Found by.** An independent tester (a model). It is a regression that was never released.

**How it showed.** The gates had rebooted, and the shard was down. `releaser serve` of 0.3.0 had read three days, and the first was `pending`.
The owner paused, removed 60 of 100 units and resumed. The first day was refused, but the others left with 100 units. So did the first, if the pause fell within one wait of 5 s.

**Cause.** [The earlier fix](old_release_waits_through_stop.md) refuses by attempt ID, and that releaser draws one for each day. The gate also looked for a pause only when a request arrived.

**Fix.** A request without a policy version that waits for the mirror now wakes at a pause. If it has `wait_for = "logged"`, as those of `serve` do, the gate also stores each later window up to yesterday.
The next such attempt for each of those windows is refused, with its repeats. Releasers that state a policy version are not affected.

**Test.** `tests/unit/gate/test_stop.py`: `test_later_windows_without_a_policy_version_do_not_outlast_a_pause`. The earlier fix's test could not show this: it had replaced an expected failure,
and was right for `release` but less strict, because it requires a new attempt ID to be delivered after the resume. Several days therefore need this test of their own.

**Cost.** A later day that the run had not read is refused once too, and waits for one retry interval. One Raft record for each such day; not measured.
As with gates of 0.3.0, old totals still leave if no request of that releaser is at the gate at any time during the pause.
