# A dry run accepted base versions that the release refused

**Found by.** An independent tester (a model).

**How it showed.** For markers with the base versions 1 and 2, or a contradicting `--base-version`, the dry run exited with 0 and the release with 2.

**Cause.** The dry run neither received the option nor compared the markers.

**Fix.** It makes the same check.

**Test.** `test_dry_run_refuses_a_base_version_that_contradicts_the_marker`.

**Cost.** None.
