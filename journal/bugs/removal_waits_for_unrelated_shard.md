# While any shard was down, a removed site's own shard stored its payloads

**Found by.** An independent tester (a model), in the fix of `refill_drops_removed_site_payloads`. No release had it.

**How it showed.** With an unrelated shard down, `vendor remove-site` exited with 75 before it had told any shard, and the site's next payload was stored.

**Cause.** The position from which payloads are declined needed a reply from every shard.

**Fix.** It needs the site's present shard, by the longest chain that a shard or the model log has. The command still exits with 75 until every shard has confirmed.

**Test.** `test_removal_declines_later_payloads_while_another_shard_is_down`.

**Cost.** If the silent shard is a new one that neither source names, its refill can decline payloads that no version has used.
