# An audit warned of a loss while one shard replica caught up

**Found by.** An independent tester (a model).

**How it showed.** One replica was cut off during a delivery of payload files. An audit within 2 s of its return warned `mirror-behind`, and `vendor_copy` became null, although two replicas had every file.

**Cause.** The head's `receipted_size` is a lower bound if the lagging replica is one of only two that answered. The auditor took it for a loss.

**Fix.** The auditor lowers what the shard holds only if the head also asks for a file that a receipt has covered. A shard asks for no file that its replicas are copying from each other.

**Test.** `unit/audit/test_release_states.py`: `test_file_that_one_replica_copies_from_another_is_not_lost`. It failed without the fix.

**Cost.** A shard also asks for a file whose copy has not reached a majority of its answering replicas for some seconds, so an audit still warns then.
