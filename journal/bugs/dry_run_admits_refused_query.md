# A dry run admitted a query that the release refused

**Found by.** An independent tester (a model).

**How it showed.** Near the end of a budget, `--dry-run` called a cheap query admissible. The gate refused it, with the charge of another query as the reason.

**Cause.** The gate stops at the first query that exceeds a cap, and the estimate continued.

**Fix.** Both call `admit_queries`, in plan order, and the reason names the earlier query.

**Test.** `unit/ledger/test_admission.py`.

**Cost.** None.
