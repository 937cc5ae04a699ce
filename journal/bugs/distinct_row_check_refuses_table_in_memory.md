# A table in memory was refused as a repeated export

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, `release_outcomes` refused a table from which the caller had selected the plan's columns.

**Cause.** The search for repetitions took the table for an exported Arrow file.

**Fix.** It omits a table in memory.

**Test.** `test_release_refuses_a_repetition_if_the_site_rules_out_equal_rows`.

**Cost.** None.
