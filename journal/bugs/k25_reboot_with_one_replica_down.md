# A reboot beside a stopped replica stops the group (not fixed)

**Found by.** An independent tester (a model).

**Symptom.** With replica A down, B stopped on SIGTERM and rebooted with its own disk. B and C served nothing until A returned.

**Cause.** B cannot show that its disk is current. Take two runs. In the first, B stops cleanly at state S and reboots. In the second, B stops cleanly
at S and is backed up; it starts again and commits a release with A while C is cut off; then A stops, and B is restored from the backup. In both runs
B has the same bytes and no marker, and C has received the same messages. So they must act alike. If they serve, the second run loses a committed
release, with only one disk lost.

**Fix.** None. These were examined on paper. A record of a clean shutdown on the disk is in the backup too. A marker that B leaves with C at its
shutdown is the same in both runs, unless B may never start without C, which moves the wait to another fault. An inode number or change time survives
a snapshot of the volume. The witnesses know only what was witnessed: an acknowledged `policy pause` needs none, so it could be lost, and A would
return with a conflicting committed entry. A monotonic counter in hardware would distinguish the runs, but a virtual one is restored with its machine,
and the product requires none.

**Test.** `test_rebooted_member_and_a_verified_one_commit_while_the_third_is_down` is expected to fail.
`test_rolled_back_disk_and_a_lagging_replica_cannot_form_a_quorum` is the second run.

**Cost.** Releases and commands wait until the stopped replica returns or is replaced.
