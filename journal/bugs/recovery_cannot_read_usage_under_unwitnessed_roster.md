# A recovery could not read the usage after an unwitnessed rotation of the auditor's key

**Found by** the `admin` simulator, in ten seeds such as 10017263 and 10001324, before the release. [Another fix](successor_without_auditor_key_fails_audits.md) had caused it.

**How it showed.** The gate was restored from `node backup` and needed a successor. The owner's archive had a rotation of the auditor's key that the witnesses and the shard lacked. `gate recover` exited with 75 and asked for the current key, although the directory had it. Only `--skip-model-log` ended it.

**Cause.** The read always used the archive's whole chain and the key of its last roster. The model log refuses a roster that neither the witnesses nor the shard hold.

**Fix.** If the model log refuses a prepared key, the read uses the installed key, with the chain up to the last roster that lists it. The model log still refuses that key if it knows a later roster.
If the rotation had taken effect and restored witnesses lost it, the former key is gone. The error and the runbook now name `vendor confirm-rosters`, after which the read succeeds.

**Test.** `simulation/test_recovery_progress.py`: both cases of the auditor's rotation. They failed without the fix and the confirmation.

**Cost.** One more read of the model log in the first case, and the vendor's confirmation in the second.
