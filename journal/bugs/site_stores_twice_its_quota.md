# A site stored twice its quota

**Found by** an independent tester (a model).

**How it showed.** With a quota of 4 MiB, a site got receipts for 6,656,000 bytes, by sending its payload files before its small payloads.

**Cause.** A delivery of entries was compared with the site's entries alone.

**Fix.** It is compared with those and the stored files. A missing file does not count, so no entry waits for one.

**Test.** `test_quota_counts_the_stored_files_against_later_leaves` in `tests/unit/shard/test_site_limits.py` fails without the fix.

**Cost.** A site whose files fill its quota exactly delivers no command either until the vendor raises it, as was already so for small payloads.
