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
