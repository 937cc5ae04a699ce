# A pending shorter period hid a lost spend

**Found by.** An independent tester (a model). It was a regression of [the fix for a pending budget](interrupted_recovery_drops_pending_budget.md). No release had it.

**How it showed.** Epsilon 50 a quarter was spent, and 2 a week was pending. After a restore of gate and shard, the audit's lower bound was 8.
With an older archive, a lifetime cap of 20 then admitted another release.

**Cause.** The successor forfeited its first period with the newest epsilon, so only the archive recorded the higher one.

**Fix.** That change is undone.

**Test.** `test_successor_forfeits_the_former_epsilon_if_a_shorter_period_is_pending` in `tests/unit/owner/test_session.py`.

**Cost.** The earlier bug is open again.
