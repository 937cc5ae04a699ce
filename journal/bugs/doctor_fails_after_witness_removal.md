# `site doctor` failed after the site's witness was removed

**Found by.** An independent tester (a model).

**How it showed.** The owner removed the site's own witness with `roster set-witnesses`, and stopped it. `site doctor` then failed on a healthy site.

**Cause.** It checked every node of the site's layout, which no roster change updates.

**Fix.** It checks the site's witness only while the roster has it.

**Test.** `test_witness_that_the_roster_has_removed_is_not_checked` in `integration/test_doctor.py`.

**Cost.** None.
