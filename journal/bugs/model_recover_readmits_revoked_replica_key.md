# `model recover` made a restored shard serve a replaced replica's key

**Found by.** An independent tester (a model).

**How it showed.** The first shard and the model log were restored to before a replica's replacement, and the witnesses were down. After `model recover`, the replaced key read the mirror.

**Cause.** The command confirmed only the links that the restored log had, and so vouched for each key that a later link revokes.

**Fix.** If the archive's later witnessed links revoke a key, [it confirms those too](model_recover_loops_after_shard_restart.md).

**Test.** `unit/aggregator/test_model_roster_confirmation.py`. The tester's script now gets 403, and the recovery finishes once the witnesses return.

**Cost.** None. A directory whose archive also predates the revocation still confirms the old key.
