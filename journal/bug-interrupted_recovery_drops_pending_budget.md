# An interrupted recovery dropped a pending lower budget

**Found by.** An independent tester (a model).

**How it showed.** Epsilon 2 a year was pending over epsilon 8 a quarter. `gate recover` timed out after the successor had started, and the next quarter opened at epsilon 8.

**Cause.** [An attempted fix](bug-successor_forfeits_pending_period.md) started the successor with the old budget, and logged the pending one in a later step.

**Fix.** That attempt is undone. No release had it.

A pending *shorter* period needs that later step in any case, because the longer period must open first. The successor now starts with the former length,
[the lower epsilon and delta](bug-interrupted_recovery_grants_quarterly_epsilon_weekly.md) of both budgets, and the newest one's other limits.

**Still open.** Until the recovery is repeated, those limits apply to the longer period: epsilon 2 a quarter instead of 2 a week, so releases have more noise.
`policy show` does not report it. The gate would have to hold the signed command until its first period opens, which needs a new request. That was not tried.

**Test.** `test_interrupted_recovery_keeps_a_pending_lower_yearly_budget` and `test_interrupted_recovery_keeps_the_limits_of_a_pending_shorter_period`.
`test_interrupted_recovery_keeps_a_pending_shorter_period` is expected to fail.

**Cost.** The earlier bug is open again. The forfeited period shows the lower epsilon. So an audit's lower bound omits a lost,
higher budget that the newest one replaced. A lifetime cap still counts that from the archive.
