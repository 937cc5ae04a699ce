# A release of 0.3.0 can wait through a pause and send removed units

**Found by.** An independent tester (a model). It is open. Gates of 0.3.0 refuse this release.

**How it showed.** The gates had rebooted, and the shard was down. A `release` of 0.3.0 started during a stop or a logged pause.
Within its timeout, the owner removed 60 of 100 units from the register and resumed, and the shard returned. 100 units left. A releaser of 0.4.0 sent 40.

**Cause.** Until it has compared its log with the mirror, the gate [answers `pending`](bug-restored_stop_refuses_delivered_release.md), not `refused`.
Version 0.3.0 then repeats its totals without a policy version, so the gate cannot tell that they predate the resume.

**Why it is open.** Without the mirror, the gate cannot tell a new release from a delivered one that a restore has lost, which it must not refuse.
Undoing that fix would leave the case of a logged pause. No change was attempted.

**Test.** `test_totals_without_a_policy_version_do_not_outlast_a_pause`, an expected failure.
