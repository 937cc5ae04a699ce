# A lagging follower of the model log trusts a restored shard

**Found by.** The `admin` simulator, seed 14006611 (`revoked-key-served`).

**How it shows.** The auditor's key is rotated, and the gate, the shard and the witnesses lose their disks at once. The gate gives the shard its first roster again.
75 ms after the rotation, a follower of the model log serves `/v1/lineage` to the revoked key. With a wait of 1 s before or after the restore, every replica refuses it.

**Cause.** `SiteRosters.confirm_branch` waited for the leader's committed records only if the shard did not answer. The restored shard answers with the former roster,
and the follower has not yet applied the new one.

**Fix.** Each signed read first asks the leader for its committed index. While the shard answers, that wait is at most 0.1 s, so that reads continue without a leader.
A follower that is cut off from its leader can therefore still trust a restored shard and restored witnesses.

**Test.** `simulation/test_unconfirmed_rosters.py::test_lagging_model_log_follower_refuses_a_revoked_key_after_a_restore_of_the_shard`.
It depends on the seed's message delays, in virtual time.
