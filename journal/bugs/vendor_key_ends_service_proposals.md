# A leaked key ended all service proposals

**Found by** an independent tester (a model).

**How it showed.** The vendor key, or a model log replica's key, raised the first shard's proposal revision to the largest count. After the documented action, `vendor propose` and `model recover` failed for good.

**Cause.** The shard stored any revision, and the model log then needed a higher one.

**Fix.** A revision follows the time in seconds, so the shard refuses one above 1,000 times its own time. That limit grows, and no wrong clock reaches it. A thief can still cause one `model recover`, which docs/keys.md lists.

**Test.** `test_no_proposal_revision_is_the_last` in `tests/unit/shard/test_site_limits.py` fails without the fix.

**Cost.** None.
