# A recovery dropped the owner's stop if one replica was silent

**Found by.** An independent tester (a model).

**How it showed.** `policy pause` succeeded during a witness outage, and the gate then lost every disk. One follower stopped just after the next election. `gate recover` exited with 0 without a stop, and the next release left.

**Cause.** A stop waited for a replicated feature, which needs one report from every replica, and the restore had lost that setting. The probe took silence for an old release. The owner's command took that refusal for "nothing to repeat", and the gate ignored the releaser's record of the stop for the same reason.

**Fix.** A stop needs no feature, because every release from 0.4.0 can store one. So `policy pause`, the recovery and the releaser's record work with any majority. The gate still reports the feature, for a leader of 0.5.0. If such a leader refuses the stop, `gate recover` exits with 75 before it refills anything.

Raising `UnavailableError` for the silent member would have been safe too, but `policy pause` would then have needed every replica.

**Test.** `tests/simulation/test_silent_replicas.py`. The `system` simulators no longer excuse `UpgradeNeededError` from a stop.
`test_no_new_record_exists_until_the_last_replica_is_upgraded` required a stop to wait for a replica of 0.3.0, which has not run beside a current one since 0.5.0. `test_only_a_report_without_the_feature_demands_an_upgrade` replaces it, for a feature that still needs every replica.

**Cost.** None.

**Review.** An independent reviewer (a model) found the replaced test as strict for every supported release, and the simulators' clients stricter, since they excuse one error less and still fail on an undelivered withdrawal.
