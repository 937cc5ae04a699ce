# Two sites got one slot after a restore

**Found by.** An independent tester (a model).

**How it showed.** The vendor's first backup was restored, and an enrolment during a model log outage took an occupied slot.

**Cause.** The backup held the marker of services that have never started, and a model log without a quorum seemed to confirm it.

**Fix.** Every check of the registry against the services removes the marker. Any one replica of the model log or of the first shard that answers also outweighs it. If that backup is restored while all of them are down, it cannot be told from a new vendor; the command then warns, and `rebuild-registry` later resolves a shared slot.

**Test.** `test_first_backup_does_not_let_the_registry_alone_choose_a_slot` in `tests/integration/test_registry_recovery.py`.
`test_first_backup_assigns_no_slot_twice_while_all_services_are_down` is expected to fail.

**Cost.** An enrolment exits with 75 while a new vendor's services are only partly started.
