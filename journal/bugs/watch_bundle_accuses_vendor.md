# The bundle of an unfinished watch accused the vendor

**Found by.** An independent tester (a model).

**How it showed.** A watch read a new version and was stopped before its next poll. Its bundle verified as `violated`, with `usage-range`.

**Cause.** The site log counted as current although it had been confirmed before that version was read.

**Fix.** It is not current until it has been read again for the newest version. For bundles of 0.3.0, the verifier also draws no such conclusion from
an incomplete audit.

**Test.** `tests/unit/audit/test_bundle.py`: `test_bundle_that_is_exported_during_a_cross_check_accuses_no_one`.

**Cost.** None.
