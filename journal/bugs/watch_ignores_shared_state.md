# A watch missed a rollback that its state directory proved

**Found by.** An independent tester (a model).

**How it showed.** Another audit stored a version, and the vendor then restored all of its nodes. The watch stayed `proven`, and showed the release as not
merged.

**Cause.** An open auditor read the state directory only at its start, and when a source showed more than it had.

**Fix.** Each cross-check and each `pull_model` first adopts what any audit has stored: entries, receipts and statements of erasure.

**Test.** `tests/unit/audit/test_shared_state.py`: `test_open_auditor_detects_the_rollback_of_a_version_that_another_audit_stored`. It failed without the fix.

**Cost.** A few local queries in each cross-check.
