# The retry of a seal with the same iterator emptied the day

**Found by.** An independent tester (a model).

**How it showed.** `seal_outcomes(day, day.glob("*.csv"))` was repeated with the same iterator, and the day was released as an empty table, without an alert.

**Cause.** A consumed iterator passed for the empty list.

**Fix.** An iterable that yields nothing is refused if the directory has files, unless it is a collection or a generator that had not started.

**Test.** `test_consumed_iterator_of_files_seals_no_empty_day`, which fails without the fix.

**Cost.** Another iterator that is meant to exclude every file must become a list.
