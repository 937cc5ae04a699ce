# A replaced model log replica could hide a proposal from a merge

**Found by.** An independent tester (a model), as a lead from the code.

**How it showed.** In the simulator, a replaced replica returned an empty page of proposals. The merge then used the former shard's copy of an unchecked site
that had moved to an unreachable shard.

**Cause.** Proposals were read and written through `GroupClient`, which checks no certificate serial.

**Fix.** They use the session's vouched client, like versions.

**Test.** `test_replaced_model_log_replica_cannot_hide_a_proposal` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** One more round trip if the vouchers have expired; not measured.
