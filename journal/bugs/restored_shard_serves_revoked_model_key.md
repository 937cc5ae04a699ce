# A restored first shard served the model log to a replaced replica's key

**Found by** an independent tester (a model).

**How it showed.** A model log replica was replaced, and the first shard was restored from an earlier backup. The old key read every version and usage record from `/v1/mirror`, with all witnesses up.

**Cause.** [The check for missed revocations](restored_vendor_serves_revoked_key.md) exempted the model log.

**Fix.** The exemption is gone. `model recover` confirms the chain at each replica of the shard, so it still works without witnesses.

**Test.** `integration/test_revoked_credentials.py` has a row for that key, and one for the replica's certificate.

**Cost.** One round to the witnesses for each replica key and shard process.
