# `release` refused a day that the scheduler sends

**Found by.** An independent tester (a model).

**How it showed.** An expired day with only a marker could not be released, which shows the vendor that it was empty.

**Cause.** The command refused every directory without outcome files.

**Fix.** It accepts one that has a marker.

**Test.** `test_completed_day_without_files_is_an_empty_table`.

**Cost.** None known; not measured.

**Changed test.** An independent tester (a model) agreed that the case of `test_locations.py` that now has a `README` instead of a marker
checks the same refusal as strictly.
