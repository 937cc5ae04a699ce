# A moved site was not found on the only listed shard

**Found by.** An independent tester (a model).

**How it showed.** Once `operator.toml` listed only the new shard, merges read the former one and deferred the site.

**Cause.** With one listed shard, the operator assumed that no site had moved.

**Fix.** It asks every listed shard, however many there are.

**Test.** `test_moved_site_is_found_on_the_only_listed_shard` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** One inventory request for a vendor with one shard. Not measured.

**Review.** An independent tester (a model) saw the test fail without the fix.
