# A recovery and the rotation of the auditor's key each asked for the other

**Found by** the `admin` simulator, seeds 9001598 and 9001763, before the release. [Another fix](successor_without_auditor_key_fails_audits.md) had caused it.

**How it showed.** After an unfinished `roster rotate-key auditor` and a restore from `node backup`, `gate recover` exited with 75 and advised that rotation, which advised `gate recover`. Only `--skip-model-log` ended it.

**Cause.** The recovery read the usage records under the adopted roster, with the former key. The key that this roster lists is installed only after the recovery.

**Fix.** The read uses a prepared key if the roster lists it. If restores lost a finished rotation, no file has a current key. The error then names only `--skip-model-log`, and no longer the rotation.

**Test.** Both shrunk sequences, in `simulation/test_checks.py`. They failed without the fix.
Healing now passes `--skip-model-log` after a restore of the owner's files, and only on that error. An independent tester (a model) agreed: that is the runbook's step, and no oracle gains an excuse.

**Cost.** None.
