# With mostly standard witnesses, a restored shard served a revoked key

**Found by.** An independent tester (a model).

**How it showed.** Three of a site's four witnesses were standard. After a rotation of the auditor's key and a restore of the shard, the former key read the payloads, with every node up.

**Cause.** [The check for missed revocations](restored_vendor_serves_revoked_key.md) asked no witness unless those that hold rosters met every quorum.

**Fix.** It always asks them. Where they cannot meet every quorum, one owner-signed roster that drops the key is enough to refuse it.

**Test.** `unit/aggregator/test_standard_witness_revocations.py`.

**Cost.** For such a site, one round to its other witnesses for each key and minute. If those are silent, or all witnesses are standard, the key is still served until the gate's next delivery. A refusal would end that site's audits after each restart of the shard.
