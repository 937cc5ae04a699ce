# A pandas column of sets gave one unit several clip norms

**Found by.** An independent tester (a model).

**How it showed.** With a DataFrame passed to `release`, one unit counted five times, once for each order of its set's elements. In a column of dates and timestamps, different units became one.

**Cause.** pandas exports objects through `pyarrow.array`, which lists a set in its iteration order and converts every time to the first cell's type. `write_table` corrected that only for a cell's top level, and `release` not at all.

**Fix.** Both paths prepare Python objects in one place, at any depth, and in an index too. Sets get the order that they have in a row. A column is refused if it mixes dates and timestamps, or naive and zoned times, or has objects with nanoseconds or a zoned time of day, which pyarrow truncates.

**Test.** `test_set_is_one_unit_in_any_order` and `test_times_that_one_arrow_type_would_merge_are_refused`.

**Cost.** A Python loop over each pandas column of nested or temporal objects. That was not timed.
