# A stale archive skipped the check of a witness's key

**Found by.** An independent tester (a model), in the code. Another model reproduced it with real processes.

**How it showed.** After the owner's archive was restored, `set-witnesses` logged a wrong key that an earlier roster had listed and a later one had corrected.

**Cause.** The check skips the current witnesses, and took them from the archive before the command had updated it.

**Fix.** The command updates the archive first. If the log does not answer, the archive still decides.

**Test.** `test_witness_that_only_a_stale_archive_lists_is_checked`.

**Cost.** One more read of the log, which adds up to 5 s to `--timeout` if the log does not answer.
