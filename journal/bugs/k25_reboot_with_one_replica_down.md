# A reboot beside a stopped replica stops the group

**Found by.** An independent tester (a model).

**Symptom.** With replica A down, B stopped on SIGTERM and rebooted with its own disk. B and C served nothing until A returned.

**Cause.** B cannot show that its disk is current. Take two runs. In the first, B stops cleanly at state S and reboots. In the second, B stops cleanly
at S and is backed up; it starts again and commits a release with A while C is cut off; then A stops, and B is restored from the backup. In both runs
B has the same bytes and no marker, and C has received the same messages. So they must act alike. If they serve, the second run loses a committed
release, with only one disk lost.

**Fix.** [The survivors exclude the stopped replica](../exclusion.md) before the reboot. No rule can help afterwards. These were examined on paper. A record of a clean shutdown on the disk is in the backup too. A marker that B leaves with C at its
shutdown is the same in both runs, unless B may never start without C, which moves the wait to another fault. An inode number or change time survives
a snapshot of the volume. The witnesses know only what was witnessed: an acknowledged `policy pause` needs none, so it could be lost, and A would
return with a conflicting committed entry. A monotonic counter in hardware would distinguish the runs, but a virtual one is restored with its machine,
and the product requires none.

**Test.** `test_shutdown_excludes_a_member_that_is_already_silent` is the first run.
`test_rolled_back_disk_and_a_lagging_replica_cannot_form_a_quorum` is the second run.

**Cost.** If the reboot precedes the exclusion, releases and commands wait for the stopped replica, or for `node exclude`.
