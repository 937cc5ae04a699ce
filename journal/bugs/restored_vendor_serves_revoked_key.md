# A restored shard or model log served revoked keys until the gate reached it

**Found by.** That test, as a variant of [a tester's find](restored_former_shard_serves_revoked_key.md).

**How it showed.** With the gate stopped, all replicas of a shard and of the model log were restored from before a rotation. The former auditor key and a former
replica key read the mirror and the lineage.

**Cause.** Only the gate's next delivery repeated the revocation, up to an hour later, or never if the site had left.

**Fix.** Each process asks the site's witnesses before a key's first read of payloads or models (`api/missed_revocations.py`). If they are silent, an auditor
key gets 503 from a shard replica that started after a reboot or a restore, and every key gets it from a model log whose request to the shard failed too. A
shard still serves a replica's key then, because a recovery may have lost the witnesses. The planted defect `revocation-is-not-confirmed` now disables this
check too, which would hide it.

**Test.** `integration/test_revoked_credentials.py` revokes nine kinds of credential, and tries each at each node after a restart, each group's restore and a
move. It fails without the fix.

**Cost.** One round to the witnesses for each key and process, and up to 1 s once a minute while they are silent. Availability: after a reboot of a shard
replica during an outage of the witnesses, it serves no audit; during an outage of both the shard and the witnesses, a restarted model log serves no pull.

## While the witnesses are silent

A replica's key was still served then, and a restored model log trusted a restored shard. A plain restart also cleared the suspicion, and an emptied replica that copied from a restored one never had it.

Now a shard replica refuses every key for a mirror that is older than its process, until the site's witnesses answer, a checkpoint that they cosigned over 300 s after its start arrives, or the operator runs `vendor confirm-rosters`.
The model log does the same if its first version is older than its process. A replica's key also reads if the new witnesses of its override confirm it, or if the witnesses answer that they have lost the log, since no later answer could show a revocation.

**What failed.** Refusing a gate's empty page too hid a former shard's other branch, and `gate recover` then omitted its spend (`test_recovery_counts_a_branch_that_a_rotated_owner_key_began`). A page without entries is therefore served.

**Test.** The former expected failure in `integration/test_revoked_credentials.py`, and `test_replica_key_reads_an_old_mirror_without_witnesses_only_after_a_confirmation` in `unit/aggregator/test_stolen_keys.py`.
The `admin` simulator's `recover` now runs `vendor confirm-rosters`, as the runbook says, but only if the witnesses are destroyed and the shard has given this refusal. Seven of its tests needed that.

**Cost.** Availability: if a gate has lost entries, its witnesses are lost, and its shard has restarted since their last checkpoint, the refill needs the operator.
During an outage of a site's witnesses, a restarted model log serves only the keys that it has checked since its start.
