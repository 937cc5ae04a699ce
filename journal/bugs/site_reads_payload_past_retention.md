# A site's read of its mirror returned a payload past its retention

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** For up to a second after the retention ended, the shard still served the payload to the site's own gate or auditor.

**Cause.** Only a timer and the operator's reads stored the end of a retention period.

**Fix.** A site's reads of leaves and chunks do so too.

**Test.** `unit/shard/test_retention_catch_up.py`: `test_site_reads_no_payload_directly_after_the_end_of_its_retention`. It failed without the fix.

**Cost.** The first read after a retention's end asks a majority for its clocks.
