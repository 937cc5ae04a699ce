# A shard replica that could not pass a file on stopped all receipts

**Found by.** An independent tester (a model).

**How it showed.** New connections between one replica and its peers were refused. The gate uploaded a file to that replica, and no release was delivered again.

**Cause.** A head listed no file as missing that any replica had, whether or not the copies succeeded.

**Fix.** If only a minority has had a leaf's files for a second, heads list it again. A replica that has the files refuses their chunks unless a majority confirms them within 0.5 s, so the gate turns to another. That needs no change at the gate.
A first version waited that second for each leaf, and refused only after its own heads had shown the stall. Under load, releases then took 7 s with a closed port, and 15 s with a slow link.

**Test.** `test_gate_uploads_to_another_shard_replica_if_the_first_cannot_pass_a_file_on` and `test_only_holder_of_a_file_refuses_its_chunks_and_a_peer_then_lists_every_such_file`. Both failed without the fix.

**Cost.** If a copy within the shard takes over a second, the gate sends the chunks that are still missing a second time.
