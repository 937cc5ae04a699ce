# The restore of a shard replaced a provisional delivery time

**Found by** an independent tester (a model), who read the code. Its test reproduced it.

**How it showed.** An audit dated a release by a receipt that only the shard had served. After a restore of the shard, the gate delivered it again and committed a receipt from three days later, and the earlier time was gone.

**Cause.** The receipt of the gate replaced a provisional one, whatever its time.

**Fix.** A provisional receipt stays if it is over 600 s earlier. Smaller differences still follow the gate, so that auditors agree.

**Test.** `test_repeat_to_a_restored_shard_does_not_replace_a_provisional_time`.

**Cost.** After such a restore, an auditor that saw the first receipt has an earlier time than a new one.
