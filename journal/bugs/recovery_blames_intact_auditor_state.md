# `gate recover` advised moving an intact state directory away

**Found by.** An independent tester (a model).

**How it showed.** With the auditor's key file missing, `gate recover` exited with 75, and advised repairing or moving the auditor's state. Moving it can omit
spend from the budget.

**Cause.** It opened a whole auditor, with its key and certificate, only to read the stored log, and took every error for damage.

**Fix.** It reads the state with `trust.toml` alone. A missing trust file and a newer format are reported as what they are.

**Test.** `tests/unit/audit/test_bundle_omissions.py`: `test_recovery_reads_the_state_directory_without_the_key_of_the_auditor`. It failed without the fix.

**Cost.** None.
