# `site close` waited for a release that a recovery had lost

**Found by.** An independent tester (a model).

**How it showed.** The command always exited with 75, without a bundle.

**Cause.** It waited for a receipt of every release that the auditor had ever seen.

**Fix.** It waits only for the newest generation, because an ended one delivers nothing new.

**Test.** `test_site_with_a_successor_exports_its_final_evidence` in `tests/integration/test_recovery.py`.

**Cost.** None.
