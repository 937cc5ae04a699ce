# Two sites got one slot after a restore

**Found by.** An independent tester (a model).

**How it showed.** The vendor's first backup was restored, and an enrolment during a model log outage took an occupied slot.

**Cause.** The backup held the marker of services that have never started, and a model log without a quorum seemed to confirm it.

**Fix.** Every check of the registry against the services removes the marker. Any one replica of the model log or of the first shard that answers also outweighs it. The marker also counts only while it has the change time that `vendor init` recorded beside it, which no file copy keeps.

**Still open.** A disk snapshot keeps change times too. If it is restored while all services are down, every input equals a new vendor's, which may enrol sites before its
services start. Only refusing that documented use would fix it. The same holds for a site that was enrolled that way, and that a restore loses before it has delivered. The command warns of
such an enrolment, and `rebuild-registry` later resolves a shared slot.

No choice of a slot fixes either case. An enrolment without the services leaves its only record in the directory, so after the restore no input depends on how many there were, and any slot may be taken.
Requiring the services was tried on real processes. The first enrolment then exits with 75, which breaks the documented use of 0.3.0, so it was dropped.

In a run of the second case, both sites delivered. The merge deferred the lost site and named `rebuild-registry`, which rejected it, and that site's audit was incomplete with "slot 0 does not belong to first".

**Test.** `test_first_backup_does_not_let_the_registry_alone_choose_a_slot` in `tests/integration/test_registry_recovery.py`.
`test_first_backup_assigns_no_slot_twice_while_all_services_are_down`.
`test_first_disk_snapshot_assigns_no_slot_twice_while_all_services_are_down` is expected to fail.

**Cost.** An enrolment exits with 75 while a new vendor's services are only partly started. It also needs them if 0.3.0 created the directory, or if that was
copied or its owner or modes were changed.

An independent tester (a model) agreed that the expected failure keeps its steps and its assertion.

**Since 0.5.0,** [another rule](../directory-is-no-authority.md) applies, and the expected failure is gone.
