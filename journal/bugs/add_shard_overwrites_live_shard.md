# `vendor add-shard` overwrote a live shard

**Found by.** An independent tester (a model).

**How it showed.** After a shard was removed from `operator.toml`, the command replaced the keys and addresses of the last one.

**Cause.** The new shard's number was the count of listed shards.

**Fix.** The number comes from `vendor.json`, which keeps removed shards. An interrupted call is recognised by its addresses, and keeps its key. Existing directories with other addresses are refused.

**Test.** `test_added_shard_does_not_take_the_name_of_another` and `test_shard_is_added_once_after_a_kill_at_every_step` in `tests/integration/test_interrupted_commands.py`.

**Cost.** None.
