# With an offline owner key, a removal never matched its signature

**Found by.** An independent tester (a model).

**How it showed.** Each signature returned after the site's next release. Every run of `vendor remove-site` then asked for another one. 0.5.0 passed.

**Cause.** The roster had the mirror's present size. It also has the number of versions, so a merge had the same effect.

**Fix.** A run uses an earlier run's removal if its roster has a detached signature and extends the chain. With an offline key the first roster has no declined start, and a second one adds it.
One roster with the earlier start would have been enough for a signature, but a refill would then decline the payloads that arrived during the signing, before the removal was logged.

**Test.** `integration/test_site_removal.py`: `test_offline_key_finishes_a_removal_while_the_site_releases`. It failed without the fix.

**Cost.** With an offline key and without `--erase`, two signatures and two roster changes instead of one.
