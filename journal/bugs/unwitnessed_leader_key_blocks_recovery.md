# The leader's unwitnessed key blocked a recovery

**Found by** the `admin` simulator, seeds 10002308, 10011431 and 10013252.

**How it showed.** The owner's last roster replaced a replica's key, the witnesses lacked that roster, and the gate was restored.
While that replica led, `gate recover` exited with 2 and "roster N is not logged", although another member could have read the shard.

**Cause.** The shard refused the new key as unconfirmed. The replica had lost its former key, or the shard's stored roster did not list that one. The leader stayed, because it held its key of the last roster.

**Fix.** After such a refusal, the leader transfers its leadership to a follower whose key more rosters list. The shard's rule is unchanged.

**Test.** `test_recovery_transfers_leadership_to_a_member_with_a_witnessed_key` in `simulation/test_unconfirmed_rosters.py`.

**Cost.** A recovery that the shard refuses for every member can change the leader twice before it reports that.
