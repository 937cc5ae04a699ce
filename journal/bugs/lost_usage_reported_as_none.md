# The use of lost entries was shown as none

**Found by.** An independent tester (a model).

**How it showed.** After a successor log, `audit --model-version 1` said "never" and "none" of a version that had merged two releases.

**Cause.** A current log counted as complete, although its predecessor had lost entries.

**Fix.** `ReleaseFilter.is_complete` decides for the text and the page, and accounts for lost entries.

**Test.** `tests/unit/audit/test_recoveries.py`: `test_use_of_lost_entries_is_unknown`.

**Cost.** A report's versions have the new field `is_lower_bound`.
