# A later statement ended the warning of a premature erasure

**Found by** an independent tester (a model), who read the code. Its test reproduced it.

**How it showed.** A shard stated an erasure before its retention had ended. Once a later statement covered those windows rightly, `erasure-unlogged` disappeared.

**Cause.** The auditor dropped each statement that a newer one covered, and judged only the newest.

**Fix.** It keeps a statement that only the passing of time has justified, and judges every kept statement.

**Test.** `test_premature_erasure_stays_reported_after_the_retention_has_ended`.

**Cost.** The warning is permanent, unless the owner erases those windows.
