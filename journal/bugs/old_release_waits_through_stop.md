# A release of 0.3.0 can wait through a pause and send removed units

**Found by.** An independent tester (a model). It is a regression that was never released: gates of 0.3.0 refuse this release.

**How it showed.** The gates had rebooted, and the shard was down. A `release` of 0.3.0 started during a stop or a logged pause.
Within its timeout, the owner removed 60 of 100 units from the register and resumed, and the shard returned. 100 units left. A releaser of 0.4.0 sent 40.

**Cause.** Until it has compared its log with the mirror, the gate [answers `pending`](restored_stop_refuses_delivered_release.md), not `refused`.
Version 0.3.0 then repeats its totals without a policy version, so the gate cannot tell that they predate the resume.

**Fix.** A run repeats its totals under one attempt ID. The gate commits the ID of each request that arrives without a policy version during a stop or a pause,
in the setting `paused-attempts/1`, and never admits that attempt. Refusing at once was rejected: without the mirror, the gate cannot tell a new release from a delivered one that a restore has lost.

**Test.** `tests/unit/gate/test_stop.py`: `test_totals_without_a_policy_version_do_not_outlast_a_pause`. As an expected failure, it gave the repeat a new attempt ID, which `release` of 0.3.0 does not.
An independent tester (a model) found that this replacement is right for `release`, but not as strict as the old test: it requires a new attempt ID to be delivered after the resume,
and `releaser serve` of 0.3.0 draws one for each day. [That case](old_serve_sends_later_days_after_pause.md) has its own fix and test.
On real processes, a waiting `release` of 0.3.0 exits with 3 after the resume, also after a change of leader, and its next run is delivered.

**Cost.** One Raft record for each such run; not measured. The gate keeps the newest 1,024 items. Until every replica can decode a setting, only the leader's memory has them. A leader of 0.3.0 ignores them.
