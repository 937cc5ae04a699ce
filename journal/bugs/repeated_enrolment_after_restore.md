# A site that was enrolled twice was left out of merges

**Found by.** An independent tester (a model).

**How it showed.** After a restore of the vendor's directory, the same request got a second enrolment. The site delivered under its first, and nothing reported that no merge read it.

**Cause.** `fleet status` compared only names with the registry, and a merge compared nothing.

**Fix.** Both compare origins. A mirrored site whose registered enrolment has no mirror is deferred, with the advice to run `vendor rebuild-registry`, which prefers the one
that has joined. The merge does not choose by itself, because a slot in a version is permanent.

**Test.** `test_site_that_delivers_under_an_earlier_enrolment_is_deferred` in `tests/unit/aggregator/test_deferred_sites.py`.

**Cost.** A merge parses every mirrored enrolment. Not measured.
