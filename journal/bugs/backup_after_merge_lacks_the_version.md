# A follower's backup after a merge lacked that version

**Found by.** An independent tester (a model).

**How it showed.** A model log follower on a slow link was backed up when the merge returned. The archive was "complete", and `model recover` refused
it for good.

**Cause.** `node backup` read only the local log.

**Fix.** It first asks the running replica, at `/v1/confirm-copy`. A Raft replica answers once it has applied the leader's commit index and the
leader's log is complete. A shard replica answers once it has reached every head of a verified majority. The archive must have the record that the
reply names, and its manifest stores the reply. A stopped replica needs a marker that matches its log, and gets a warning.

**Test.** `integration/test_backups.py`: `test_backup_is_complete_only_in_the_states_that_restore_the_group`.

**Cost.** One endpoint and one call between replicas. A running replica without a quorum, a stopped one after a reboot, and a follower whose leader
still runs 0.5.0 give exit code 75. The manifest has one more field, which 0.5.0 ignores.
