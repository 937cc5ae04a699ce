# Weekly queries

**Problem.** A merge is weekly, but releases were nightly. Seven releases each have a seventh of the week's budget, and their noise adds up, so their sum has
7 times the standard deviation of one release with the whole week's budget. They also send 7 times the bytes.

## The number of releases that share a period

A release is charged to the period in which it is sent, and the scheduler sends Sunday's window on Monday.

| Divisor of the query's share | Outcome |
| --- | --- |
| The period's Sundays | March 2027 has 4 Sundays and 5 Mondays, so the scheduler would need 125% of the share, and daily queries would be refused too |
| Those, and a Sunday on the day before the period | A weekly period has 2, and wastes half of the share |
| A seventh of the days, rounded up | A 30-day month always has 5, and a 92-day quarter 14, although most have one fewer |
| Charging the window's own period | The ledger would keep ended periods open |
| The Sundays or the Mondays, whichever are more | Chosen. It differs from the first only if a period starts on a Monday and does not end on a Sunday |

`test_no_regular_run_is_refused` sends 700 days under each period length, on the window's day and on the next. A shortened period may have neither day, so the divisor is
at least 1. A `runs_per_period` below that number replaces it, since no query can run more often. One above the period's days provides for earlier windows, so their Sundays count too.

## Withdrawals

`Withdraw.matches_release` is the only comparison, and tests whether two ranges overlap. The entry has `first_window`, so an audit needs no plan to match it.

At first, only the gate applied a withdrawal from before the release, so a faulty gate's week was merged, and its audit passed.

| Option | Outcome |
| --- | --- |
| The ledger rejects the release | Snapshots stored by 0.4.0 have no withdrawals, so replicas would disagree. One such entry would also stop the mirror for good |
| Match earlier withdrawals within a version's ranges | A merge in mid-week consumes the withdrawal |
| Also search back to the Monday | Chosen. It extends the search for repeated updates, under every algorithm. `LoggedWithdrawal.covers_release` is the rule of merges and audits |

Daily releases keep the old rule, because logged versions may have used some that old gates admitted after a withdrawal.

The gate indexes only its newest generation's withdrawals. That sufficed while a recovery closed every earlier window, but the following Sunday covers closed days, and a lost
branch can hold a withdrawal of one. Reading the predecessors would miss that branch. So the ledger refuses a week that has a closed day. That costs one release, and only if the
recovery is in the last week of its forfeited period.

## Other days

The releaser reads a day by a plan that has only the due queries. Selecting them by name would not suffice: with `row_id_column`, every column of the plan is read.
An agent that kept writing gradients nightly lost six days of seven without a message, so such a day now warns.

## Forecasts

A run's cost now depends on its weekday, so `RunSequence` replaces a division. The first lifetime forecast was too high by up to 7 runs: after a refused Sunday, it counted the
cheap weekdays at the start of each later period. Comparing it with the runs that a ledger admits found that.
