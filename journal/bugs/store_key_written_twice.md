# A second put of a key could delete a receipted object

**Found by.** The benchmark of the LLM night, on distributed MinIO.

**How it showed.** About 170 receipted objects were gone after hedged puts that repeated their key. Gates sent them again. Three other writers still repeated keys, and one of them then deleted the last copy on a disk.

**Cause.** MinIO undoes an aborted overwrite by deleting the object. obstore repeated a failed put, replicas moved a file under the same keys, and the check after a failure overwrote the marker.

**Fix.** A put is one request, and each repetition has a new nonce. The check writes an object that nothing reads. Each file has an order of the replicas, in which they move it 5 s apart, so that they seldom store two copies. A move first lists the objects that exist.

**Test.** `test_move_writes_no_key_twice_and_stores_each_file_once`, `test_shard_that_is_restored_to_before_its_move_stores_no_second_copy`, `test_failed_put_is_not_repeated_under_its_key` and `test_failed_put_is_repeated_under_another_key`.

**Cost.** A move reads each object twice. Replicas that meet at one file can each store a copy, which counts towards the quota.
