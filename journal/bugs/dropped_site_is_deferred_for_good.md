# Every merge deferred a site that a rotation of the vendor key had dropped

**Found by.** An independent tester (a model).

**How it showed.** A merge used a thief's site, and `vendor rotate-key --drop-unregistered` then dropped it. Every later merge deferred that site, and exited with 75 if no release was new.
It advised `vendor rebuild-registry`, which changed nothing. `vendor remove-site` refused the site, so its payloads stayed.

**Cause.** A merge defers each site of the last version that the registry lacks, and a removal found a site only in the registry.

**Fix.** `vendor remove-site --erase` takes the origin from the last version if no shard lists the site. A merge defers no removed site, and the deferral names that command.
The merge cannot decide this alone, because a version has no enrolment, and a site that the registry and its shard have both lost looks the same.

**Test.** `integration/test_vendor_key.py::test_removal_ends_the_deferral_of_a_dropped_site_that_a_merge_has_used`. It failed without the fix.

**Cost.** One roster change of the model log for each such site. `model verify` cannot recompute a version that used one.
