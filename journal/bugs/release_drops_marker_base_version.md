# `release` ignored the base version in the marker

**Found by.** An independent tester (a model).

**How it showed.** A stale update had no base version in its entry, and changed the model.

**Cause.** Only the scheduler read that field.

**Fix.** The listing collects the markers under each named directory and beside each named file. Their version is the default. A
contradicting option, or markers that disagree without one, are refused.

**Test.** `test_base_version_is_that_of_the_marker`.

**Cost.** One more round trip for named files in a store.
