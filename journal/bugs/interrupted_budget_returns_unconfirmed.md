# An approval logged the budget of an old, interrupted change without confirmation

**Found by.** An independent tester (a model).

**How it showed.** `set-budget --epsilon 2` was killed between its two entries, and `policy show` had no next budget. Two quarters later, `approve-plan` logged
the monthly budget without asking. Discarding that budget with `set-budget --period quarter` exited with 70. No release had this bug.

**Cause.** `build_steps` treated the budget in `budget-steps.json` as confirmed in every later period. `_list_actions` removed each action that was already
logged, even the last one.

**Fix.** The record names the period for which its budget was confirmed. In another one, a change is judged against the log. `policy show` names the budget and
the command that discards it. The last action is always logged.

**Test.** `unit/audit/test_limit_changes.py::test_interrupted_change_needs_confirmation_after_its_period`, and
`integration/test_pending_limits.py::test_interrupted_change_is_shown_and_can_be_discarded`.

**Cost.** `policy show --json` has the new field `unlogged_budget`.

**Later.** Both budgets now [commit in one record](killed_command_loses_pending_budget.md), so this state, its fix and its tests are gone.
