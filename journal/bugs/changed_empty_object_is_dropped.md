# An object that gained rows after the listing was dropped

**Found by.** An independent tester (a model).

**How it showed.** The total was 100 for 300, without a warning.

**Cause.** An empty key counted as a directory marker unless a HEAD request found it still empty.

**Fix.** It is a marker only if that request finds nothing. Reading then detects the new version.

**Test.** `test_object_that_was_empty_in_the_listing_is_not_taken_for_a_directory`.

**Cost.** None known; not measured.
