# A replica with a slow link served a revoked auditor

**Found by.** An independent tester (a model).

**How it showed.** A replica missed a revocation, and restarted alone with an uplink of 400 bytes a second. The old certificate got 6 leaves before the
witnesses' answers arrived.

**Cause.** The request was served when its timeout of 1 s ended, although the check was still running.

**Fix.** It gets 503 instead ([the rule](stalled_follower_serves_revoked_certificate.md)).

**Test.** `unit/gate/test_access.py::test_started_replica_serves_its_journal_only_after_a_check`, which fails without the fix.

**Cost.** A replica without a majority serves no reader if the vendor needs more than 1 s to answer it.
