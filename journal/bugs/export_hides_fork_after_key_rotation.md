# A failed export hid a violation

**Found by.** An independent tester (a model).

**How it showed.** After a fork and a rotation of the auditor's key on the other branch, `audit --export` exited with 2 and printed no verdict.

**Cause.** Files were written before the report was printed, and the first error ended the command. An unwritable `--html`, `--csv` or `--proof` did the same.

**Fix.** With a violation, the failure of any output of `audit`, `audit show` and `verify` is a warning on stderr. The report is printed, and the exit code is
1.

**Test.** `tests/unit/audit/test_bundle_omissions.py`: `test_failed_output_does_not_hide_a_violation`. It failed without the fix.

**Cost.** None.
