# A lagging follower of the model log trusts a restored shard (open)

**Found by.** The `admin` simulator, seed 14006611 (`revoked-key-served`).

**How it shows.** The auditor's key is rotated, and the gate, the shard and the witnesses lose their disks at once. The gate gives the shard its first roster again.
75 ms after the rotation, a follower of the model log serves `/v1/lineage` to the revoked key. With a wait of 1 s before or after the restore, every replica refuses it.

**Cause.** `SiteRosters.confirm_branch` waits for the leader's committed records only if the shard does not answer. The restored shard answers with the former roster,
and the follower has not yet applied the new one.

**Why it is open.** Waiting in every case would add a call to the leader to each signed read, and up to 0.5 s while the model log has no leader. The restore must finish
before the follower applies a committed record. No fix was tried.

**Test.** `simulation/test_known_shard_restore_issues.py::test_lagging_model_log_follower_refuses_a_revoked_key_after_a_restore_of_the_shard`, a strict expected failure.
It depends on the seed's message delays, in virtual time.
