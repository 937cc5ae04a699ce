# An audit overstated a new query's noise in a shortened period

**Found by.** An independent tester (a model).

**How it showed.** The first yearly period lasted from October to December. The audit said that a query was added with a standard deviation of 18.62, and its
releases had 9.35.

**Cause.** `_compare_action` took the period's days from the calendar, and not from the ledger's period, which starts where the previous one ended.

**Fix.** It uses the ledger's period in which the plan takes effect.

**Test.** `unit/audit/test_policy_changes.py::test_noise_of_a_new_query_is_that_of_the_shortened_period`. On 0.5.0 the audit states 22.81 where the ledger has
19.8.

**Cost.** None.
