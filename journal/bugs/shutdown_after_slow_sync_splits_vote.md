# A shutdown right after a slow sync split the vote

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** All three replicas' syncs took 0.4 s, and the leader got SIGTERM right after a release. Its successor needed two elections and 2.4 s. On 0.3.0 it needed one and 0.9 s.

**Cause.** Followers [ignore a transfer after a slow write](two_slow_disks_cycle_leadership.md), which used half of the transfer's 1 s. Both then stood for election, and the leader exited before its vote was synced.

**Fix.** Unless a slow sync started it, a transfer lasts longer by the time for which the leader itself would ignore one, up to 1 s. Three runs had one election, in 1.4 s.
Waiting another second after any new term was tried first. In virtual time, it doubled the outage of an idle group with syncs of 0.6 s.

**Test.** `test_shutdown_right_after_a_slow_sync_causes_one_election`.

**Cost.** A transfer that fails right after a slow sync refuses proposals for up to 2 s instead of 1 s.
