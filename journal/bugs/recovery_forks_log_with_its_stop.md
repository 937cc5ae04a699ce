# A recovery forked the log with its own stop

**Found by.** An independent tester (a model).

**How it showed.** The gate and the witnesses were restored while the shard was down. `gate recover` repeated a stop, the witnesses cosigned its entry, and a successor forfeited the period although the shard had every entry.

**Cause.** Only releases waited for the comparison with the mirror. Stops, commands, rosters, periods and an emptied gate's first commands did not.

**Fix.** `SignedLog.open_draft` waits for that comparison, or for a refill, after an election that can have lost entries. A roster that changes the shard or the vendor's authority is exempt, because it may be the only way to reach a shard again.
Unwitnessed entries from a backup get no cosignature until then either, unless they include a roster, so a refill can still discard them.

**Test.** The cases `stop-precedes-the-refill`, `command-precedes-the-refill`, `backup-has-an-unwitnessed-entry`, `emptied-gate-logs-its-first-commands` of `tests/simulation/test_recovery_sources.py`.
Three unit tests and the `restore` simulators had built their forks from this bug. They now disable the check for that step, as a leader of 0.5.0 would, the simulators in even seeds.
Two tests on real processes show the gate an empty shard first.
`test_restored_gate_admits_no_release_until_a_leader_has_read_the_mirror` had required that a pause is logged, and now requires that it is not.

**Cost.** After a reboot of most replicas during an outage of the shard, commands and revocations exit with 75 until the shard answers. A stop still works. A new site's gate needs its shard to become ready.

**Review.** An independent reviewer (a model) found the tests that now bypass the mirror check to build a fork as strict as before, since no assertion changed, and `test_mirror_check.py` stricter.
