# A shard replica that could not pass a file on stopped all receipts

**Found by.** An independent tester (a model).

**How it showed.** New connections between one replica and its peers were refused. The gate uploaded a file to that replica, and no release was delivered again.

**Cause.** A head listed no file as missing that any replica had, whether or not the copies succeeded.

**Fix.** If only a minority has had a leaf's files for a second, heads list it again. A replica that has the file refuses its chunks, so the gate turns to another. That needs no change at the gate.

**Test.** `test_gate_uploads_to_another_shard_replica_if_the_first_cannot_pass_a_file_on`. It failed without the fix.

**Cost.** If a copy within the shard takes over a second, the gate sends the chunks that are still missing a second time.
