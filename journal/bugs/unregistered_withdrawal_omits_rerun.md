# An unregistered withdrawal did not ask for a rerun

**Found by.** An independent tester (a model).

**How it showed.** With the model log down, `policy withdraw` advised only an audit, which does not register the withdrawal.

**Cause.** The advice predated the registration.

**Fix.** It now says to run the command again, as the manual does. Nothing registers the withdrawal without that.

**Test.** `test_withdrawal_reports_merges_as_unknown_without_the_model_log`.

**Cost.** None.
