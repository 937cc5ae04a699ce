# A dry run on an emptied gate reported that no plan was approved

**Found by.** An independent tester (a model).

**How it showed.** Before `gate recover`, `release --dry-run` exited with 3, and `release` with 75.

**Cause.** The dry run took the plan from `/v1/policy`, which answers before the bootstrap commands are logged.

**Fix.** If that ledger has no plan, the dry run asks for the plan as a release does. `/v1/policy` itself must keep answering, because a recovery reads it.

**Test.** `tests/integration/test_recovery.py`: `test_dry_run_is_unfinished_until_an_emptied_gate_is_recovered`.

**Cost.** None.
