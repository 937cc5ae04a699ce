# A change with an offline key cancelled the pending budget until a second signature arrived

**Found by.** An independent tester (a model).

**How it showed.** A yearly period was pending. The owner signed a lower lookback on 30 March, and the second statement on 2 April. The second quarter got a
whole budget of its own, which nobody had confirmed. No release had this bug.

**Cause.** The fix of `lower_epsilon_waits_for_pending_period` logs two budgets, and `submit_limits` asked for each signature only after it had logged the entry
before.

**Fix.** `require_signatures` writes every statement of a change, and verifies every signature, before the first entry is logged.

**Test.** `integration/test_pending_limits.py::test_offline_key_lowers_the_present_and_the_pending_epsilon`, which now also requires an unchanged policy while a
signature is missing.

**Cost.** None. The owner carries all statements at once. A crash between the two entries still cancels the pending budget until the command is repeated,
because no command of log format 3 sets both budgets.

**Review.** An independent reviewer (a model) found the changed test stricter than before: it still signs three statements one at a time, and now also checks their count and the unchanged policy.
