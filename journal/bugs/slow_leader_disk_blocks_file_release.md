# A leader with a slow disk kept a release with a payload file

**Found by.** An independent tester (a model).

**How it showed.** The leader's syncs took 45 s. The release was `pending` after 60 s, and that replica still led.

**Cause.** Only the syncs of Raft entries were compared, and a file is stored before its entry exists.

**Fix.** Every read, write and sync in the payload directory is timed, on a gate and on the model log. If one is overdue, the followers [test their own disks](../slow-leader.md), and the leader hands over if a majority is far faster.
A `pending` reply names the disk or the members that a file waits for. The script's release then took 2.0 s, in one run.

**Test.** `test_leader_whose_payload_directory_hangs_is_replaced`, for each kind of operation, and `test_equally_slow_payload_disks_cause_no_election_and_the_reply_names_the_wait`. Both failed without the fix.

**Cost.** One list entry for each operation. Followers write up to 4 MiB whenever an operation's wait has doubled.
