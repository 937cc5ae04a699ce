# A full shard never expired a payload

**Found by.** An independent tester (a model).

**How it showed.** A shard refused one file of each of its sites. Merges used their earlier releases, but `payload_retention_days` never removed those, so the refusal never ended.

**Cause.** A shard with only deferred sites was taken for unreachable, and got no merged heads.

**Fix.** Only a shard that did not answer the merge is skipped. A merge that adds no version because of a deferral reports the previous version's heads.

**Test.** `test_shard_whose_sites_are_all_deferred_expires_their_merged_payloads` in `tests/unit/shard/test_expiry.py`.

**Cost.** None.
