# A backup from before a recovery stopped the intact replicas

**Found by.** An independent tester (a model).

**Symptom.** A gate had once been emptied and recovered. After a power loss, one replica started from an earlier backup. Both intact replicas exited
with `log-matching`, and their advice lost a `logged` release.

**Cause.** A group that loses most disks uses its terms again. The backup had a higher term than the entries that replaced it, so it won the election.

**Fix.** An unverified member that wins a pre-vote, or whose committed entries conflict with its leader's, first compares its log with those of all
members (`raft/branch_check.py`). It bisects for its first entry that a majority lacks. If a majority holds one other entry there, which one of them
knows to be committed, it copies its log aside and discards the branch. Within one history such a branch is uncommitted, so the rule changes nothing
there.

A power loss can erase the commit index. So a leader now appends no record before the first entry of its term commits, and a record in the log is
itself the proof. The comparison uses repair requests, which a member of 0.3.0 answers with nothing.

Rejected on paper: terms taken from the clock, because a clock is least reliable after a power loss; and a majority without proof of a commit, because
one restored member and one lagging member can share an entry that was rightly overwritten.

**Test.** `test_backup_from_before_the_loss_of_all_disks_catches_up`, with three and five members, emptied and restored groups, and a lagging member.
The load driver again keeps backups from before a group's loss.

**Cost.** One more round trip before an election among rebooted members. No format changed. The restored member and a majority must have this version.
If most members start from such backups, which is beyond the fault bound, a rebooted intact member now sets its log aside instead of stopping the
others.
