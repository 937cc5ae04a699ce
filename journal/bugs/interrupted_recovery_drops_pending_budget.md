# An interrupted recovery dropped a pending lower budget

**Found by.** An independent tester (a model).

**How it showed.** Epsilon 2 a year was pending over epsilon 8 a quarter. `gate recover` timed out after the successor had started, and the next quarter opened at epsilon 8.

**Cause.** [An attempted fix](successor_forfeits_pending_period.md) started the successor with the old budget, and logged the pending one in a later step.

**Fix.** That attempt is undone. No release had it.

**Still open.** A pending *shorter* period still needs that later step, so such a recovery must be repeated before the forfeited period ends. `policy show` does not report it.
A second attempt started the successor with the newest limits and the former length. It [granted a quarterly epsilon weekly](interrupted_recovery_grants_quarterly_epsilon_weekly.md).
A third took the lower of both epsilons. Both [hid lost spend](pending_shorter_period_hides_lost_spend.md) without any interruption, and were undone.

**Test.** `test_interrupted_recovery_keeps_a_pending_lower_yearly_budget`. `test_interrupted_recovery_keeps_a_pending_shorter_period` and
`test_interrupted_recovery_keeps_the_limits_of_a_pending_shorter_period` are expected to fail.

**Cost.** The earlier bug is open again.

**Closed in 0.5.0** by [the successor's statement](../successor-statement.md).
