# `site close` never ended for a successor that started closed

**Found by.** An independent tester (a model).

**How it showed.** The command always exited with 75, without a bundle.

**Cause.** It read the closed state from the report's budget, which is absent until a period has opened. A closed log opens none.

**Fix.** It reads the state from the verified ledger.

**Test.** `test_site_with_a_successor_exports_its_final_evidence` in `tests/integration/test_recovery.py`.

**Cost.** None.
