# A lower epsilon waited for a pending period length

**Found by.** An independent tester (a model).

**How it showed.** With a new period length pending, `set-budget --epsilon 0.1` changed only the pending budget.

**Cause.** The command edited the newest budget. In the ledger, a budget that applies at once cancels the pending one.

**Fix.** Unless the command names `--delta` or `--period`, it logs a lower epsilon, lookback or byte cap for the present period, and then the pending budget
again. `budget-steps.json` in the archive lets a repeated command finish after an interruption. An audit judges the two entries as one change; its first rule
for that also matched a real cancellation, which the seeded test found.

**Test.** `unit/audit/test_limit_changes.py`: `test_lower_epsilon_applies_at_once_and_keeps_the_pending_period`. `integration/test_pending_limits.py`:
`test_offline_key_lowers_the_present_and_the_pending_epsilon`.

**Cost.** A second signature. Between the two entries no budget is pending, and an audit says so.
