# A publish ignored a later adapter beside a pulled model

**Found by.** An independent tester (a model).

**How it showed.** The file was a pulled model with the new tensor of an adapter that a later plan had added. `model publish` exited with 0, and the
adapter kept its weights.

**Cause.** [The earlier fix](publish_ignores_second_adapter.md) read the sites' plans only if the file had a name that the parent records, and skipped
a definition whose digest was in the file.

**Fix.** Each changed tensor that is not named by a digest is compared with the sites' plans.

**Test.** `test_publish_refuses_a_later_adapter_beside_digests`, which fails without the fix.

**Cost.** Changing an unrelated tensor needs every shard, or `--plan`.
