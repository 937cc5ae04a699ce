# No command lists the releases of a version that used a dropped site

**Found by** an independent tester (a model).

**How it shows.** A version merged a thief's site beside others, and `vendor rotate-key --drop-unregistered` then [dropped that site](dropped_site_is_deferred_for_good.md).
`model show --releases`, `model verify` and `stats export --allow-partial` exit with 2 for that version. Later versions work. The error advised only `vendor rebuild-registry`, which changes nothing.

**Cause.** These commands read the entries of each site with new entries, and need its enrolment for that. A version holds no enrolment.

**Fix.** Once the site is removed, `model show --releases` and `stats export --allow-partial` skip it, and name it under `dropped_sites`, so that the list does not look complete. `erased_inputs` cannot describe it, because only its entries have the windows and queries.
`model verify` refuses the version, as after an erasure.

**Test.** `test_version_that_used_a_dropped_site_lists_the_other_releases` in `integration/test_vendor_key.py`, which failed before.
