# Spark's timestamp units counted twice

**Found by.** An independent tester (a model).

**Symptom.** Spark's default Parquet and its JSON of the same 100 timestamp units gave 200, without a warning.

**Cause.** INT96 stores no time zone, so the unit's text lacked the `+00:00` that it had in JSON.

**Fix.** A timestamp with a zone has the text of its time in UTC, without an offset. Making the pair ambiguous was tried first, but `serve`
then left out every unit. Reading INT96 as UTC would split the timestamps without a zone that pyarrow stores in it.

**Test.** `test_timestamp_that_int96_stores_without_its_zone_does_not_count_twice`.

**Cost.** `2027-02-10 01:02:03` and `2027-02-10T01:02:03Z` are one unit, whatever `unit_matching` is.
